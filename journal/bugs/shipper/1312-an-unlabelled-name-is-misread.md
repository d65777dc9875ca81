# Bug 1312: an unlabelled name is misread

**How it showed.** With the machine's name after the agent, two sites counted as `gate7.fernway.example/a`. With `$host` there, `localhost` and `intranet` both counted as `/a`. Neither had a mark.

**Found by** a model trying leads with real caches.

**Cause.** An unlabelled field is the host if it looks like a domain name. A name with no dot is one only in a place that has had a domain name.

**Fix.** In part. Where nginx's settings are in sight, its `log_format` says which field is `$host`, and that `$hostname` or `$proxy_host` is none. Elsewhere a log of one site has the same lines as one with the machine's name, so a refusal would stop common logs that count rightly. A name that the format spells out may be either too.

Two marks were built and undone. Each passed its case of the test.

| Tried | Result |
| --- | --- |
| A line is partly counted until its place has had two names. | It marked seven honest layouts of `TestLayoutsThatAreRead`, and would mark a shop of one site for good. |
| A line with no host and an unlabelled `localhost` is partly counted. | It knows one word, which is also a common `$proxy_host`. Nothing tells `intranet` from an upstream's name or a machine's. |

**Test.** `accesslog.TestNginxsSettingsShowTheHost` and `TestNginxsFormatSaysWhichNameIsTheHost`. What is left has `TestAnUnlabelledNameIsReadRightlyOrDoubted`, which is expected to fail.

## Fixed

An unlabelled field is no longer taken for the host. Where one could be, the lines wait for `--log-format` ([2680](../../decisions/shipper/2680-a-layout-is-declared-or-recognised.md)).

**Test.** `accesslog.TestAnUnlabelledNameIsReadRightlyOrDoubted`, with a real nginx, and `TestLayoutsThatWaitCountOnceTheyAreDeclared`.
