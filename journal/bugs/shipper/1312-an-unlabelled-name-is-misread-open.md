# Bug 1312: an unlabelled name is misread (open)

**How it showed.** With the machine's name after the agent, two sites counted as `gate7.fernway.example/a`. With `$host` there, `localhost` and `intranet` both counted as `/a`. Neither had a mark.

**Found by** a model trying leads with real caches.

**Cause.** An unlabelled field is the host if it looks like a domain name. A name with no dot is one only in a place that has had a domain name.

**Fix.** None, and no code was tried. A log of one site has the same lines as one with the machine's name, so a refusal would stop common logs that count rightly. The shipper could read `log_format` where it sees nginx's settings.

**Test.** `accesslog.TestAnUnlabelledNameIsReadRightlyOrDoubted`, which is expected to fail.
