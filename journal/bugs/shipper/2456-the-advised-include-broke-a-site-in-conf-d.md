# Bug 2456: The advised include broke a site in conf.d

**How it showed.** A server in `conf.d/shop.conf` had its own `access_log`. With the `include treetop/*.conf;` that the set-up advised, nginx refused its settings: `unknown log format "treetop_spool"` (`conf-d-site-cannot-include`). `4b159d91` has it too.

**Found by** a model testing the latest fixes.

**Cause.** nginx needs a `log_format` before its use, and reads conf.d in the order of the names.

**Fix.** The set-up, the doctor and the manual say that such a file must be renamed to sort after `treetop-spool.conf`, and that this can change a port's default server. We did not rename our own file. Its maps would then come before a site's `map_hash_bucket_size`, which nginx refuses, and an upgrade that was cut short could leave both names.

**Test.** `deploy.TestASiteInConfDCanTakeTheAdvice`, with a real nginx.

**Cost.** The operator renames a file. The doctor does not run `nginx -t`, so it does not notice an include that comes too early.

**A second form.** A model testing this advice renamed a file that set `map_hash_bucket_size`, which nginx refuses after our maps. The advice now says to leave such lines in an earlier file. No test follows that part.
