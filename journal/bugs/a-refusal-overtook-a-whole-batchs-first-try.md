# A refusal overtook a `whole` batch's first try

**Found by** a model tester, on real processes.

**How it showed.** A client had two URLs, and a proxy held its first try for 6 s. The library tried the same wallet again, got 409, and raised `insufficient_funds`. Income arrived, and then the held request, which the wallet paid. A caller that had paid another way would have paid twice.

**Cause.** A wrong guess in [an earlier fix](a-whole-batch-is-refused-after-a-lost-reply.md): that a wallet's 409 also speaks for the earlier tries at that wallet. A try with no reply may still be on its way.

**Fix.** In all three libraries, a refusal ends only the try that gets it. That removes the special case for several URLs.

**Options.** The library could cancel the ids, and so be sure. That was not tried, as a 409 promises that the same ids can be sent again.

**Cost.** With several URLs too, an uncovered batch whose reply was lost keeps its call until the time-out, and ends as unknown.

**Test.** Two cases of `clients/cases/whole-batches.json`, which each library failed before the fix. "A refusal that overtakes a try with no reply" is new. "A refusal by the very wallet whose reply was lost" demanded the wrong answer, and now demands `unknown`.
