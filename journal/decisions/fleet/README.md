# The roster, marks and etcd

| | Subject | Superseded |
| --- | --- | --- |
| [30](030-marks.md) | Noticing that a branch has lost data. | its way to forget a loss, by [205](205-what-an-acceptance-forgives.md) |
| [205](205-what-an-acceptance-forgives.md) | A wrong exact answer after an accepted loss, and what an acceptance may forgive. | |
| [243](243-who-vouches-for-a-restore.md) | A restored branch stays behind until a mark vouches for it. | |
| [31](031-fleet-state.md) | Keeping the fleet's state in records that merge. | |
| [32](032-ingest.md) | Reading updates cheaply, and refusing too many. | |
| [33](033-one-border.md) | One border for all that a branch says. | |
| [79](079-a-new-coordinator.md) | A coordinator that has just started, and the loss of one of two. | |
| [127](127-a-branch-that-is-not-fed.md) | Telling a dead shipper from a closed shop, and a doctor that does no harm. | |
| [300](300-one-store.md) | The fleet's state has one store, and branches do not vote. | |
| [301](301-one-command-after-a-lost-store.md) | One command after a lost store, which keeps all that any copy has. | |
| [302](302-packed-marks.md) | Marks are packed in a still and a moving part. | |
| [303](303-upgrading-the-store.md) | Upgrading the store to format 2. | |
| [310](310-the-stamp-goes-in-the-dial.md) | A refused branch shows its stamp in the TLS hello, and needs no second handshake. | |
| [311](311-a-report-names-its-sender.md) | A report stands only while its sender is not revoked. | |
| [312](312-compacting-etcd.md) | Compacting etcd by bytes written, and when it is full. | |
| [409](409-an-overtaken-question.md) | A question that a recovery or a revocation overtakes gets 503, and is not begun again. | |
| [700](700-marks-that-another-has-stored.md) | Marks that another coordinator has stored need no write. | |
| [701](701-settings-ride-with-the-stamp.md) | Settings for the whole fleet go with the hello and the stamp. | |
| [2720](2720-naming-what-was-written-off.md) | Naming what was written off | |
| [3080](3080-a-mirrored-standby.md) | A mirrored standby | |
| [3280](3280-trading-heads.md) | Coordinators trade heads around a forwarded ranking | |
| [3283](3283-a-successors-first-round.md) | A successor's first round | |
| [3551](3551-headquarters-stores-the-totals.md) | Headquarters stores the totals | |
| [3480](3480-the-limit-of-a-takeover.md) | The limit of a takeover | |
| [3812](3812-what-a-report-waited-for.md) | What a report waited for | |
| [3710](3710-late-beats.md) | Late beats | |
| [4050](4050-revisions-of-the-past.md) | A branch numbers the changes to its past |  |
| [4051](4051-a-file-for-each-period.md) | Stored totals are a file for each period |  |
| [4800](4800-rounds-ahead-of-the-read.md) | Rounds go ahead of the store's read |  |
