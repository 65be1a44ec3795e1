/** Pay, follow payments and verify receipts in a Headwater head. Fields are named as in the API. */

export {
  accountReceiptToJson,
  parseAccountReceipt,
  verifyAccount,
  type Account,
  type AccountReceipt,
} from "./accounts.js";
export {
  addressIn,
  addressOf,
  parseAddress,
  signpost,
  subAccount,
  type AddressKeys,
} from "./address.js";
export { Client, type ClientOptions, type Delivery } from "./client.js";
export type { FeedOptions } from "./feed.js";
export type { StatementPage, SubAccount, SubAccountToken } from "./customers.js";
export { ApiError, HeadwaterError, Invalid, TooLittle, Unproven, Unreachable } from "./errors.js";
export { parseHeader, type Header } from "./header.js";
export { keep } from "./kept.js";
export { SecretKey } from "./keys.js";
export { checkLinks, linkBody, NO_LINK, rekeyBody } from "./links.js";
export {
  checkManifest,
  headId,
  manifestHash,
  parseManifest,
  unitOf,
  verifyCertificate,
  type Certificate,
  type Manifest,
} from "./proofs.js";
export { parseReceipt, receiptToJson, verifyReceipt, type Receipt } from "./receipt.js";
export type {
  Answer,
  Balance,
  Entries,
  OpenOffer,
  OpenOffers,
  Payment,
  Payments,
  Problem,
  Progress,
  SavedBalance,
  SavedLink,
  Unspent,
} from "./replies.js";
export { verifyWebhook, verifyWebhookBatch, WalletService } from "./service.js";
export type { Incoming, IncomingPage, Order, Refused, Report, Reports } from "./orders.js";
export type { Status } from "./status.js";
export type { TrustOptions } from "./trust.js";
export type { WalletStatus } from "./wallet-status.js";
export type { Decision, Sum, Terms } from "./trades.js";
export {
  Transfer,
  type Body,
  type Link,
  type Offer,
  type Offered,
  type Output,
  type Rekey,
  type Witness,
} from "./transfer.js";
export { COIN, parseAmount, showAmount, type Unit } from "./units.js";
export { Wallet, type Payout } from "./wallet.js";
export { entriesMade } from "./origins.js";
