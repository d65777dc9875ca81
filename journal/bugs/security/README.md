# Security and rolling out: bugs

| Bug | Subject |
| --- | --- |
| [7](007-two-rotations.md) | Two rotations at once lost the authority's key |
| [45](045-deleted-token-kept-working.md) | A deleted token kept working |
| [49](049-stolen-authority-put-back.md) | An old coordinator.pem revived a stolen authority |
| [52](052-claim-spelling.md) | A claim spelt Groups stood in for groups |
| [66](066-certificate-from-the-future.md) | A minute of wrong time locked branches out for weeks |
| [115](115-damaged-secret-handed-on.md) | Pki rotate handed on a damaged hash secret |
| [116](116-join-replaced-an-identity.md) | Join replaced the only identity |
| [118](118-unknown-relay.md) | An unknown relay passes for a local program (now a stated limit, in part) |
| [210](210-a-forged-issuer.md) | A thief's connection outlasted a rotation |
| [211](211-honest-callers-refused.md) | A node without tokens refused honest local programs |
| [214](214-two-doubts-that-failed-open.md) | A provider over plain HTTP, and a token that never expired |
| [215](215-connections-with-a-token.md) | One token could use up a node's memory with connections |
| [295](295-a-request-outlived-its-connection.md) | Requests outlived their connections |
| [297](297-back-to-before-a-rotation.md) | A coordinator that went back to before a rotation was shown no stamp |
| [376](376-a-hundred-rotations.md) | A branch could not follow a hundred rotations |
| [405](405-two-handshakes-at-a-rotation.md) | At a rotation, showing the stamp crowded out the renewal on a slow link |
| [406](406-a-stamp-that-could-not-be-opened.md) | A removed branch got a stamp that a coordinator from before a rotation could not open |
| [423](423-a-witness-waited-twice.md) | A witness waited twice, and came too late |
| [500](500-a-testimony-silenced-the-witness.md) | A witness that had shown its stamp to an old `coordinator.pem` was silent for a minute |
| [507](507-showings-took-the-link.md) | Showing a stamp to several outdated coordinators took most of a link |
| [589](589-an-outdated-list-of-invitations.md) | An outdated coordinator listed old serial numbers |
| [610](610-a-lost-join-left-an-old-serial.md) | After a lost join is written off, the list has an old serial number |
| [962](962-a-join-spared-an-issued-identity.md) | A join spared an identity that was issued by hand |
| [963](963-a-revocation-on-a-copy.md) | A revocation on a copy of etcd was not stored |
| [967](967-the-time-of-issue.md) | A join was compared with the last signature, not with the issue |
| [968](968-the-port-and-the-socket.md) | A relay could change the roster, and any user could use the socket |
| [969](969-plain-etcd.md) | A plain etcd off loopback was accepted |
| [972](972-what-a-join-replaces.md) | An identity that a join had replaced kept some of its rights |
| [984](984-a-lost-revocation.md) | A replaced machine was counted again after a recovery |
| [1036](1036-more-tokens-reached-labels.md) | More tokens reached labels |
| [1351](1351-a-replaced-identity-was-on-no-list.md) | The reports of a replaced identity that was on no list still held |
| [1352](1352-a-redirect-left-tls.md) | A redirect sent the token in the clear |
| [1353](1353-audit-events-lacked-fields.md) | Some audit events lacked `who` or `from` |
| [1354](1354-a-failed-join-revoked-a-shop.md) | A join at another fleet's machine revoked the shop's own |
| [1364](1364-a-restored-machine-trusts-a-thief.md) | A restored coordinator trusts a stolen authority |
| [1365](1365-the-hash-secret-stays-open.md) | No rotation changes the hash secret (open) |
| [1366](1366-a-rotation-that-kept-no-key.md) | An identity from before an old rotation opens no later stamp |
| [1370](1370-a-thiefs-time-spoils-windows-open.md) | A thief's time spoils a branch's windows (open) |
| [1857](1857-the-rest-of-a-token-reached-a-label.md) | The rest of a token reached a label |
| [1951](1951-an-issued-identity-hides-a-theft.md) | An issued identity hides a theft |
| [2280](2280-the-doctor-passed-an-unused-identity.md) | The doctor passed a node that could not use its identity file |
| [2765](2765-assumptions-about-other-software.md) | Three assumptions about other software were wrong |
| [2826](2826-waiting-lines-keep-dropped-parameters.md) | Waiting lines kept dropped parameters |
| [2921](2921-a-query-in-its-own-field-did-not-wait.md) | A query in its own field did not wait for the fleet's rules |
| [3660](3660-personal-data-beyond-the-setting.md) | Clients and agents were kept beyond the fleet's setting |
| [4000](4000-hash-sign-passed-the-personal-guard.md) | A # in a question took it past the guard on personal data |
| [4270](4270-only-1024-revocations-came-back.md) | One branch brought back only 1,024 revocations |
| [4007](4007-a-parked-reply-put-clients-on-disk.md) | A parked reply put clients' addresses on a coordinator's disk |
| [4150](4150-an-upgrade-left-nginx-leaking-pages.md) | An upgrade left nginx leaking pages |
| [4151](4151-varnishs-logger-saved-cookies.md) | Varnish's logger saved cookies |
| [4152](4152-the-packaged-receiver-served-the-caches-user.md) | The packaged receiver served the cache's user |
| [4153](4153-squids-user-chose-roots-request.md) | Squid's user chose root's request |
| [4014](4014-a-new-token-was-refused.md) | A token was refused for up to a second after it was made |
| [4015](4015-a-question-went-by-settings-from-before-its-read.md) | A question went by settings and labels from before its read of the store |
| [4017](4017-a-revoked-machines-snapshot-came-back.md) | A revoked machine's snapshot came back with its successor |
| [4352](4352-waiting-lines-kept-clients.md) | Waiting lines kept visitors' addresses in the outbox |
| [4100](4100-clients-outlived-their-retention.md) | Clients' addresses outlived their retention |
| [4600](4600-clients-stayed-in-an-outbox.md) | Clients stayed in an outbox past their retention |
| [4283](4283-small-bodies-took-gigabytes.md) | Small bodies of OTLP took gigabytes |
| [5450](5450-a-renewal-overwrote-a-join.md) | A renewal overwrote a join |
| [5210](5210-a-lock-that-the-store-already-held.md) | A renewal wanted a lock that the store already held |
