"""A report keeps what a caller must see before it pays again."""

from headwater.service import Report


def test_a_report_names_other_payments_under_its_id() -> None:
    report = {"status": "cancelled", "final": True, "message": ""}
    assert Report.model_validate(report).other_payments == []
    others = ["07" * 32]
    assert Report.model_validate(report | {"other_payments": others}).other_payments == others
