# Bug 2222: A later map gets a subrequest's value

**How it shows.** As [2220](2220-logging-subrequests-changed-a-sites-maps.md), at a site whose subrequests must be logged, if the map comes into its log after the set-up. Settings copied by hand get no set-up's check either.

**Found by** the model that mended 2220.

**Cause.** `log_subrequest` holds for all of a block's logs, and the site's reloads do not pass through Treetop.

`4b159d91` has it too, and at every site, since it always writes that line.

**What was tried.** The set-up's check sees only the settings of its day. The doctor runs it too, and fails. nginx has no way to log subrequests to one log alone.
Three designs without our line were then run on nginx 1.22.1, with that map, and with a miss of 100 MB in 1,000 slices:

| Design | Private page | Fetched bytes in the spool | Why not |
| --- | --- | --- | --- |
| Today's, and `4b159d91`'s | leaks | 100 MB (today's) | |
| Log no subrequests. | safe | 0.1 MB | Bytes missed and saved would be wrong, or partly counted, at each site with slices or updates. |
| Note each slice's range through `proxy_no_cache`. | not run; no log sees a subrequest | 100 MB, in a line of 34 kB; 0.1 MB in a block with its own `proxy_no_cache` | That is how a block guards private pages. A note also has what was promised, and not what came. |
| The site turns the line on where it needs it. | safe with `auth_request`; leaks with includes | 100 MB | Includes need it in the blocks that serve them. Each set-up at a site with slices or updates would have to refuse until somebody edits its files. |

The last is safe for slices and updates, so the manual described it. The doctor still names the map there. The keeper may not write settings, and a step in nginx's unit would miss `nginx -s reload`.

**Fix.** nginx's module sees subrequests without `log_subrequest`, so the set-up no longer writes that line ([2620](../../decisions/shipper/2620-setting-up-nginxs-module.md)). A site has the leak until it runs the set-up again.

**Test.** `deploy.TestAMapThatComesAfterASetUpKeepsItsValue`, in which bob was served ann's page.
