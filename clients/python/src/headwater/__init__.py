"""Pay, follow payments and verify receipts in a Headwater head."""

from .accounts import Account, AccountReceipt
from .address import Address
from .client import Client, Rejected, Saved, Undecided
from .customers import StatementLine, StatementPage, SubAccount, SubAccountToken
from .errors import ApiError, HeadwaterError, Invalid, TooLittle, Unproven, Unreachable
from .header import Header
from .kept import keep
from .keys import SecretKey
from .orders import Order, Refused, Report
from .proofs import Certificate, Manifest
from .receipt import Receipt
from .replies import Answer, Balance, OpenOffer, Payment, Payments, SavedLink, Unspent
from .service import Incoming, WalletService, verify_webhook, verify_webhook_batch
from .status import Status
from .trades import Ask, Decision, Sum, Terms
from .transfer import Body, Link, Offer, Offered, Output, Price, Rekey, Transfer, check_links
from .units import Unit
from .wallet import Wallet
from .wallet_status import WalletStatus

__all__ = [
    "Account",
    "AccountReceipt",
    "Address",
    "Answer",
    "ApiError",
    "Ask",
    "Balance",
    "Body",
    "Certificate",
    "Client",
    "Decision",
    "Header",
    "HeadwaterError",
    "Incoming",
    "Invalid",
    "Link",
    "Manifest",
    "Offer",
    "Offered",
    "OpenOffer",
    "Order",
    "Output",
    "Payment",
    "Payments",
    "Price",
    "Receipt",
    "Refused",
    "Rejected",
    "Rekey",
    "Report",
    "Saved",
    "SavedLink",
    "SecretKey",
    "StatementLine",
    "StatementPage",
    "Status",
    "SubAccount",
    "SubAccountToken",
    "Sum",
    "Terms",
    "TooLittle",
    "Transfer",
    "Undecided",
    "Unit",
    "Unproven",
    "Unreachable",
    "Unspent",
    "Wallet",
    "WalletService",
    "WalletStatus",
    "check_links",
    "keep",
    "verify_webhook",
    "verify_webhook_batch",
]
