# Bug 2220: Logging subrequests changed a site's maps

**How it showed.** After `join --ship nginx` at a site with `auth_request`, one user was served another's private page, and the site's log of errors got no line (`spool-changes-nginxs-maps`).

**Found by** a model testing the connectors.

**Cause.** Our `log_subrequest on` has nginx evaluate the site's own logs in each subrequest. nginx keeps a map's first value, and the request shares it. So a map of `$uri` in both `log_format` and `proxy_no_cache` had the value for `/auth`.

**Fix.** A set-up writes that line only for settings with slices, includes, background updates or a script that makes bodies. It then refuses if a log would keep a value that can differ in a subrequest, and names the log and the map. Slices that come later are a gap until the next set-up. An installed site gets the fix from the set-up that the upgrade asks for.

**Test.** `deploy.TestASetUpChangesNoMapOfNginxs`, with a real nginx, and `setup.TestSubrequestsAreLoggedOnlyIfNeededAndHarmless`.

**Cost.** A site that gains slices needs another set-up. The refusal does not ask which blocks a subrequest can reach, so it may be needless. Without the line, no body that `auth_request` fetches counts as missed, and nor does one that a script added since the set-up fetches. [2222](2222-a-later-map-gets-a-subrequests-value.md) is left.
