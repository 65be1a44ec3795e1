"""The field types that the API's JSON shares."""

from typing import Annotated, Any

from pydantic import (
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainSerializer,
    PlainValidator,
    SerializationInfo,
    SerializerFunctionWrapHandler,
    StringConstraints,
    ValidationInfo,
    model_serializer,
)

from .address import Address

MAX_AMOUNT = 2**64 - 1


class Model(BaseModel):
    """`model_dump_json` gives the API's JSON, and `model_dump` what the Borsh layouts take."""

    model_config = ConfigDict(frozen=True, populate_by_name=True)


class SparseModel(Model):
    """Leaves out its own fields that are None."""

    @model_serializer(mode="wrap")
    def _without_none(self, dump: SerializerFunctionWrapHandler) -> dict[str, Any]:
        return {name: value for name, value in dump(self).items() if value is not None}


def _whole_number(value: object) -> object:
    is_digits = isinstance(value, str) and value.isascii() and value.isdigit()
    return int(str(value)) if is_digits else value


def _reference(value: object, info: ValidationInfo) -> bytes:
    # From Python, text is never taken for hex: "1234" is a likely invoice number.
    if info.mode == "json" and isinstance(value, str):
        return bytes.fromhex(value)
    if isinstance(value, bytes):
        return value
    raise ValueError("a reference is bytes, such as b'invoice 7'")


def _address(value: object) -> Address:
    if isinstance(value, Address):
        return value
    if isinstance(value, str):
        return Address(value)
    if isinstance(value, dict) and isinstance(value.get("owner"), str):
        return Address.of(value["owner"], value.get("account"), number=value.get("number", 0))
    raise ValueError("an address is text that starts with hw1")


def _vouched_address(value: object, info: ValidationInfo) -> Address:
    is_from_wallet = info.mode == "json" and isinstance(value, str) and value.startswith("hw1")
    return Address.vouched(str(value)) if is_from_wallet else _address(value)


def _dump_address(address: Address, info: SerializationInfo) -> Any:
    return str(address) if info.mode_is_json() else address.fields


_FROM_DIGITS = BeforeValidator(_whole_number)
_TO_DIGITS = PlainSerializer(str, when_used="json")

U8 = Annotated[int, Field(strict=True, ge=0, lt=2**8)]
U32 = Annotated[int, Field(strict=True, ge=0, lt=2**32)]
U64 = Annotated[int, Field(strict=True, ge=0, lt=2**64)]
Amount = Annotated[U64, _FROM_DIGITS, _TO_DIGITS]
Total = Annotated[int, Field(strict=True, ge=0, lt=2**128), _FROM_DIGITS, _TO_DIGITS]
Hex32 = Annotated[str, StringConstraints(pattern="^[0-9a-fA-F]{64}$", to_lower=True)]
Signature = Annotated[str, StringConstraints(pattern="^[0-9a-fA-F]{128}$", to_lower=True)]
# From version 3 on, these are followed by the digests of the other parts of their beat.
HeaderSignature = Annotated[
    str, StringConstraints(pattern="^[0-9a-fA-F]{128}([0-9a-fA-F]{64})?$", to_lower=True)
]
HoldSignature = Annotated[
    str, StringConstraints(pattern="^([0-9a-fA-F]{128}){1,2}$", to_lower=True)
]
Reference = Annotated[
    bytes, PlainValidator(_reference), PlainSerializer(lambda raw: raw.hex(), when_used="json")
]
Asset = Annotated[U32, Field(exclude_if=lambda asset: asset == 0)]
"""0 is the coin, which JSON leaves out."""
AddressField = Annotated[Address, PlainValidator(_address), PlainSerializer(_dump_address)]
VouchedAddress = Annotated[
    Address, PlainValidator(_vouched_address), PlainSerializer(_dump_address)
]
"""In a wallet's long lists, where parsing each would take most of the time."""
