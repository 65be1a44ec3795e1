"""Pay, follow payments and verify receipts in a Headwater head."""

from .address import Address
from .client import Client, Rejected, Saved, Undecided
from .errors import ApiError, HeadwaterError, Invalid, TooLittle, Unreachable
from .header import Header
from .kept import keep
from .keys import SecretKey
from .proofs import Certificate, Manifest
from .receipt import Receipt
from .replies import Answer, Balance, Payment, Payments, Status, Unspent
from .service import Incoming, Order, Refused, Report, WalletService, verify_webhook
from .transfer import Body, Output, Transfer
from .wallet import Wallet

__all__ = [
    "Address",
    "Answer",
    "ApiError",
    "Balance",
    "Body",
    "Certificate",
    "Client",
    "Header",
    "HeadwaterError",
    "Incoming",
    "Invalid",
    "Manifest",
    "Order",
    "Output",
    "Payment",
    "Payments",
    "Receipt",
    "Refused",
    "Rejected",
    "Report",
    "Saved",
    "SecretKey",
    "Status",
    "TooLittle",
    "Transfer",
    "Undecided",
    "Unreachable",
    "Unspent",
    "Wallet",
    "WalletService",
    "keep",
    "verify_webhook",
]
