# What broke in 0.1.0

This table was in `CHANGELOG.md`. It concerns only builds from before the first release.

| If you | Then |
| --- | --- |
| compare with earlier figures | A spool's bytes are those fetched, purges no longer count, and keys may gain a host or query. |
| use `copytruncate`, a long buffer, or Squid's `daemon:` log | That makes gaps. Use the spool. |
| give `--key-limit`, `--skip-file` or `--count-file` | Remove them. `--memory-keys` now bounds memory. |
| give `--counters` | Add `errors_4xx,errors_5xx` at the end. If your own producer counts those, leave them out of the shipper's. |
| remove a shipper | Run `treetop retire-feed`. Two on one file are refused. |
| rewrite URLs in `vcl_recv` | Include `treetop.vcl`. |
| send other contents under an old batch number | That gets 412 (`*TakenError`), in place of `differs`. |
| have producers of your own | Send `Treetop-New-Batch: true` on first attempts, and `Treetop-Lacks-Keys` for `Treetop-Lacked-Keys`. |
| use the Go client | `MarkKeysLeftOutEarlier`, `LackedKeysHeader` and `Namesakes.Room` are gone. Rebuild a program that sends as a shipper, or it gets 426. |
| shorten a retention | Repeat it in `--shorten-retention-to`. |
| run two coordinators | They need etcd. While that is down, answers are `unverified`. |
| lose or restore `fleet.db` or etcd | Run `treetop accept-roster`. |
| administer a node without tokens | Use [its Unix socket](../../docs/reference/security.md#proxies-and-loopback). |
| read incomplete answers | They list the top k of the branches that answered, in new columns. |
| name a value in `where` that no branch has | It is refused. |
| use Prometheus | Install `alerts.yml` again, and scrape `/metrics/branches`. Long values in keys are hashed. `treetop_ship_gaps_total` replaces the series on vanished logs and doubtful files. |
