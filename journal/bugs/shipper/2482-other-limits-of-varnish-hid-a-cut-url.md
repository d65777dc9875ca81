# Bug 2482: other limits of Varnish hid a cut URL

**How it showed.** With the stock `vsl_reclen`, and 16k for `http_req_hdr_len` and `http_req_size`, two long URLs counted as one key with no mark (`varnish-other-limits-hide-a-cut`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [2131](2131-a-whole-url-was-doubted.md) sought our two values anywhere in Varnish's parameters, and left out only one other pair that can have them.

**Fix.** They count only after `vsm_free_cooldown`, a double of 10 to 600 s. No limit of HTTP follows such a number. Only Varnish 7.1 was tried. With another layout the records decide, as before.

**Test.** `accesslog.TestNoOtherLimitsOfVarnishHideACutURL`.

**Cost.** One pass over 4 KiB, as before, and only for a URL that looks cut.
