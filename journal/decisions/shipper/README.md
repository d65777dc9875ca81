# Access logs

| | Subject | Superseded |
| --- | --- | --- |
| [53](053-knowing-a-file.md) | One rule for which bytes of a log have been counted, and stopping at a doubt. | by [341](341-one-rule-for-following.md) |
| [54](054-real-rotators.md) | The shipper under real logrotate in 4,320 combinations, cronolog and rotatelogs. | |
| [55](055-each-line-once.md) | Counting each log line once, through crashes and rotation. | its rules for files, by [53](053-knowing-a-file.md) |
| [56](056-replay-without-the-logs.md) | What to send when a batch cannot be replayed. | replay from the logs, by [340](340-an-outbox-of-batches.md) |
| [58](058-one-key.md) | One key for one object, whichever cache logged it. | |
| [59](059-refused-batches.md) | A batch that is refused, and one that must not pass for a lost one. | |
| [125](125-what-a-client-can-write.md) | What a web client can write in a log, a doubt that outlasts rotation, and lines that say nothing of the cache. | |
| [340](340-an-outbox-of-batches.md) | An outbox of finished, checksummed batches, and what to do beside those of another. | |
| [341](341-one-rule-for-following.md) | One rule for following a log, and a gap for all else. | |
| [350](350-the-spool.md) | The spool, who looks after its room, and its runs through power cuts. | |
| [351](351-varnishs-logger.md) | Reading Varnish's ring from a saved place. | |
| [352](352-moving-to-the-spool.md) | Moving a shipper to the spool, and Squid's log daemon. | |
| [360](360-what-the-cache-fetched.md) | Counting what the cache fetched, and what no cache can log. | |
| [361](361-fields-not-patterns.md) | Reading a log by its fields, and detecting its format. | |
| [400](400-squids-log-daemon.md) | A followed log is continuous only under one log daemon of Squid's. | |
| [401](401-a-reload-inside-a-move.md) | Noticing another's reload inside a move. | |
| [403](403-one-cache-two-logs.md) | Telling at the branch that a cache is shipped through both its spool and its own log. | |
| [406](406-a-changed-copy-of-an-import.md) | Which files may overlap an import. | |
| [407](407-refusing-old-shippers.md) | Refusing shippers that give no times, and dating their outboxes' batches. | |
| [452](452-faster-than-goaccess.md) | Where a backlog's time went, beside GoAccess. | |
| [840](840-damage-or-a-power-cut.md) | Telling damage to a spool's unread lines from what a power cut leaves. | |
| [841](841-a-short-run-of-varnish.md) | Noticing a run of Varnish between two looks of its logger. | |
| [2600](2600-counting-inside-nginx.md) | Counting inside nginx | |
| [2620](2620-setting-up-nginxs-module.md) | Setting up nginx's module, and deleting the watchers of settings | |
| [2640](2640-squids-count-of-requests-is-its-witness.md) | Squid's count of requests is its witness | |
| [2641](2641-squids-spool-has-its-own-folder.md) | Squid's spool has its own folder | |
| [2642](2642-a-tunnel-counts-under-its-host.md) | A tunnel counts under its host | |
| [2660](2660-varnish-finishes-its-log.md) | Varnish finishes its log before it stops | |
| [2661](2661-varnish-notes-its-starts.md) | Varnish notes its starts, and its logger checks its lines | |
| [2680](2680-a-layout-is-declared-or-recognised.md) | A layout is declared, or recognised whole | |
| [2700](2700-a-shipper-that-waits-for-a-flag.md) | A shipper that waits for a flag | |
| [2701](2701-the-plan-of-an-import.md) | The plan of an import | |
| [2920](2920-an-import-parses-on-several-cores.md) | An import parses a file on several cores | |
| [3160](3160-a-trial-in-one-command.md) | A trial in one command | |
| [3521](3521-what-is-being-fetched-now.md) | What is being fetched now | |
| [3553](3553-an-import-by-days.md) | An import goes by its newest line | |
| [3811](3811-an-import-parses-once.md) | An import parses once | |
| [3790](3790-stock-logs-of-other-proxies.md) | The stock logs of Caddy, HAProxy, Traffic Server and Envoy | |
| [3791](3791-records-over-http.md) | A shipper takes records over HTTP | |
| [3830](3830-a-package-for-each-cache.md) | A package for each cache; why the follower has none; names, and dead code | |
| [4165](4165-origins-count-their-own-requests.md) | Origins count their own requests |  |
| [4410](4410-what-a-line-cannot-show.md) | What a line cannot show |  |
