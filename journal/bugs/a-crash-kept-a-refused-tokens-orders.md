# A crash kept the orders of a token that was refused

**Found by** a model, by reading an earlier fix.

**How it showed.** The wallet wrote down that it refuses a customer's token, and crashed before it had written the cancellations. After the restart it refused the token, and paid its pending orders.

**Cause.** Those are two files, and a start did not tell the engine what the first one says. A caller that hung up between the two writes had the same effect, with no crash.

**Fix.** Each start gives the engine all refused tokens. Both steps run in a task that outlives the request.

**Test.** `a_customers_orders_end_although_a_crash_comes_just_after_its_token_is_refused`. The hang-up has none.
