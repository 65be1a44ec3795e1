"""What an asset is called, and how people write its amounts."""

import re

from .errors import Invalid, require
from .model import MAX_AMOUNT, U8, U32, Model


class Unit(Model):
    """With no arguments, the coin. Amounts count its smallest part everywhere but in text."""

    asset: U32 = 0
    code: str = "COIN"
    decimals: U8 = 0

    def show(self, amount: int) -> str:
        """Such as `12.50 EUR`. The coin's amounts are bare numbers."""
        whole, fraction = divmod(abs(amount), 10**self.decimals)
        number = f"{whole}.{fraction:0{self.decimals}}" if self.decimals else str(whole)
        return "-" * (amount < 0) + number + (f" {self.code}" if self.asset else "")

    def parse(self, text: str) -> int:
        """Reads a number that a person wrote. Raises `Invalid` if it could mean two amounts."""
        if not (match := re.fullmatch(r"([0-9]{1,40})(?:\.([0-9]+))?", text.strip())):
            raise Invalid("Amount", "write the amount in digits, with no sign, comma or space")
        whole, fraction = match[1], match[2] or ""
        fits = len(fraction) <= self.decimals
        require(fits, "Amount", f"{self.code} has {self.decimals} decimals")
        amount = int(whole + fraction.ljust(self.decimals, "0"))
        require(amount <= MAX_AMOUNT, "Amount", f"the amount is over {self.show(MAX_AMOUNT)}")
        # The API counts the smallest parts, and many countries put a point between thousands.
        is_doubtful = not fraction or re.fullmatch(r"[1-9][0-9]{0,2}\.[0-9]{3}", match[0])
        is_clear = len(fraction) == self.decimals or amount == 0 or not is_doubtful
        complaint = f"the amount could be read in two ways: write all {self.decimals} decimals"
        require(is_clear, "Amount", complaint)
        return amount
