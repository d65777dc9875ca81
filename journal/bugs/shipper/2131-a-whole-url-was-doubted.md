# Bug 2131: a whole URL was doubted

**How it showed.** At a Varnish with our settings, any visitor could have `requests` marked as partly counted, with a long URL and such headers as `x-forwarded-for` in two spellings (`varnish-whole-url-doubted`).

**Found by** a model testing the fix of [2102](2102-a-low-vsl-reclen-merges-urls.md).

**Cause.** Bytes that the records do not show were taken for a cut. A visitor can send any number of those, so records alone cannot tell.

**Fix.** The logger maps the parameters that Varnish keeps beside the ring, and adds no `cut` while they have our `vsl_buffer` and `vsl_reclen`. Only Varnish 7.1 was tried. With other values, or if they cannot be read, the records decide.

**Test.** `accesslog.TestNoHeaderPutsAURLInDoubtWithOurSettings`.

**Cost.** A URL that was cut before a running Varnish got our settings has no mark if the logger reads it only afterwards.
