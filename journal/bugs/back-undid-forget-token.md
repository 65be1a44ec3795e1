# Back undid "Forget token"

**Found by** a model tester, in Chromium. It signed in to the overview, opened a head, forgot the token and went back. The overview polled on.

## Cause

The browser keeps a page that is left, with its variables, and the token was one. Our tests could not see it, as Playwright turns that cache off.

## Fix

A page that is left drops its token and all that it showed. One that is revived starts again from the tab's storage. The browser tests now run with the cache on.

**Cost:** in a browser that forbids storage, Back asks for the token again.

**Test:** "Back does not undo forgetting the token", in `overview.test.js`.
