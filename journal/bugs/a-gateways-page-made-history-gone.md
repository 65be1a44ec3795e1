# A gateway's page made history gone

**Found by** a model tester, on real processes. For 25 s, the gateway in front of an object store answered everything with a maintenance page under status 200.
No object was touched, yet look-ups got `history_gone`, and a wallet's webhook skipped three payments for good.

## Cause

Any 200 passed for the store's marker, so the page that came in place of a part passed for that part, damaged. Any XML or HTML also passed for an empty listing.

## Fix

**A read that gives nothing, or another size than was asked for, counts only if a listing of that key agrees.** A listing counts only if it is a `ListBucketResult` that is not cut short. All else is an error, and is tried again.
The rule is in `Bucket::read`, so it holds for parts, volumes and markers. Markers, manifests and settlements are now read back, as parts were.

| Option | Why not |
|---|---|
| Require the marker to be empty. | An empty page passes. So does a gateway that fails between the marker and the part. |
| Put a secret in the marker. | The second objection stays, and operators' empty markers would stop working. |
| Look for `NoSuchKey` in a 404. | It says nothing about a 200, and the library gives that body only as part of an error's text. |

A page of exactly the part's size would still pass for damage, if the marker's reads before and after it were sound.

**Cost:** one listing for each object that is looked for and is not there, which is one to four for each upload.

**Test:** `history::s3::a_gateways_page_makes_no_history_gone`.
