# Commands that claimed what they had not done

Trying the commands as an operations team would found four. `revoke` said "revoked" for a serial number that did not exist, and for a
coordinator's. `pki renew` dropped a valid certificate from `pki list`. `treetop roster` took a one-row file and removed the rest, and
lost one of two concurrent edits. In each, the command reported that a record was written, and the reader took that for the effect.
These were settled by argument, not measurement.

## Revoking

A coordinator cannot tell what a bare serial number is. The options:

| Option | Why not |
| --- | --- |
| accept only the serial numbers that it has seen connect | A stolen machine is switched off, and after a restart the coordinator has not seen it. The case that matters most would fail. |
| store every serial number seen, in etcd | It still misses a bundle stolen on its way to the shop, and adds a record that grows. |
| put the role and a checksum in new serial numbers | It does nothing for the certificates already issued. |
| **send the certificate** | Chosen. The signature proves that it exists and is this fleet's, and it names its holder. |

That needs the old certificate, so the authority now appends each one to `issued.crt`, as OpenSSL's does to `index.txt`. The same file mends
`pki list`. An older folder gains its entries as bundles are replaced. Certificates replaced before that are gone, so `--force` remains,
and says only that the number is stored.

## The roster

The check runs inside the store's own compare-and-swap. Done against memory it would pass at two coordinators at once, and the list of
added and removed branches, which did come from memory, could be wrong too. `TestConcurrentEditsOfTheRosterAreAllKept` has four ledgers
increment one number on each store.

The hard part was where the version lives while a person edits. Reading it just before the write protects milliseconds of an edit that
takes minutes. A flag would be forgotten or, if required, filled in with the newest number. So the printed copy carries it in a last line,
as a Kubernetes object carries its `resourceVersion`. The price is that this copy is not pure CSV; `GET /v1/roster` still is.
A file with no version may only add branches. That can bring back one that someone has just removed, and the reply lists it as added.

The `--roster` file is still applied as it stands. It is configuration, and a coordinator that refused it at start would have nobody to ask.

## The relatives

| Command | What it claimed | Now |
| --- | --- | --- |
| any change behind a proxy that redirects | Go turns the POST into a GET, so `revoke` took the list of revocations for its receipt | an error |
| any change whose write timed out | "refused", though etcd may have stored it | "may or may not be stored" |
| any change that failed over | only the second server's refusal, which the first one's success may have caused | both |
| `revoke`, a second time | the new reason and time, while the first were kept | what is stored |
| `accept-loss` | "counts again", whatever the branch's state | that state; a lost reply says that the branch may have acted |
| `pki init` where `authority.key` is kept elsewhere | success, after replacing the fleet's `coordinator.pem` | refused |
| `pki issue` of an existing name | nothing of the certificate that it replaced | names it, and says that it is not revoked |
| `pki issue --days` beyond the authority's end | nothing of the shorter life | says so |
| `pki list` of a wrong folder | an empty table | an error |
| `token` with a mistyped file | a token that no node takes | says that the file is new |
| SIGHUP that failed | "the roster stays as it was", also after it was stored | says where to look |
| the guide, on etcd being down | that `accept-loss` is refused | it is not, and need not be |

We read `backup`, `restore` and `verify` and changed nothing. Each speaks only after its check and its sync.
