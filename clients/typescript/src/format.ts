/** The format's lower layers, for tools that work below the level of transfers and receipts. */

export { Header, headerHash } from "./header.js";
export { fromJson } from "./json.js";
export { hasSmallOrder, isSigned } from "./keys.js";
export { merkleRoot } from "./merkle.js";
export { Certificate } from "./proofs.js";
export { Body } from "./transfer.js";
export { entryId } from "./wire.js";
