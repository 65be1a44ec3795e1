/** The format's lower layers, for tools that work below the level of transfers and receipts. */

export { AccountProof, verifyAccountProof } from "./accounts.js";
export { Header, headerHash, ShownHeader } from "./header.js";
export { fromJson } from "./json.js";
export { hasSmallOrder, isSigned } from "./keys.js";
export { keyEntryId, tipId } from "./links.js";
export { merkleRoot } from "./merkle.js";
export { Certificate } from "./proofs.js";
export { Body } from "./transfer.js";
export { entryId } from "./wire.js";
