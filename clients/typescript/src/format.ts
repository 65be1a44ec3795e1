/** The format's lower layers, for tools that work below the level of transfers and receipts. */

export { fromJson } from "./json.js";
export { hasSmallOrder, isSigned } from "./keys.js";
export { Certificate, Header, headerHash, merkleRoot } from "./proofs.js";
export { Body } from "./transfer.js";
export { entryId } from "./wire.js";
