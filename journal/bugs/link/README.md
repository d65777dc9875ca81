# Links: bugs

| Bug | Subject |
| --- | --- |
| [46](046-splintered-handshake.md) | A stranger's handshake could hold 1.6 MB |
| [47](047-thief-without-a-beat.md) | A rotation did not drop a thief who sent no beat |
| [56](056-stranger-with-two-addresses.md) | A stranger with two addresses kept a connection |
| [59](059-no-way-back-from-a-throttle.md) | A link never recovered from a throttle |
| [73](073-starved-by-small-questions.md) | Small questions starved `accept-loss` |
| [74](074-reserve-address.md) | An address in reserve was never dialled again |
| [75](075-overtaken-report.md) | One late packet left a link slowed for good |
| [84](084-share-in-a-rush.md) | A rush went beyond the share as coordinators came and went |
| [85](085-long-outage.md) | A branch returned up to 16 s after its coordinator |
| [120](120-a-raced-hello.md) | A stranger who raced a hello could withhold calls (open) |
| [122](122-quick-restarts.md) | Quick restarts of a branch went beyond the share |
| [123](123-a-busy-link-is-not-retested.md) | A busy link kept a low rate from a spoilt test |
| [124](124-the-first-test-drops-packets.md) | A link's first test overflows it (open) |
| [125](125-loss-learned-apart.md) | A branch's connections learned of loss apart |
| [126](126-three-names-congest.md) | Three names could make the port seem congested |
| [221](221-a-full-way-up.md) | A branch that fills its own way up seemed silent |
| [225](225-a-test-showed-too-much.md) | A small call made a link's test show too high a rate |
| [226](226-hastened-copies.md) | A stranger's copies made a link seem slow |
| [227](227-a-flood-kept-a-connection.md) | A flood let a stranger keep a connection |
| [228](228-knocks-beyond-the-share.md) | Knocks could fill a link |
| [290](290-a-stall-during-the-test.md) | A stall during a link's test let it be used beyond the share |
| [305](305-busy-before-its-part.md) | Connections that did not know their parts went beyond the share |
| [306](306-a-restart-with-the-coordinator.md) | A branch that restarted with its coordinator tested its link in a full window |
| [307](307-a-crash-loop-under-a-wrong-roster.md) | A crash loop took all of a link that the roster overrated |
| [308](308-the-rest-of-an-older-note.md) | After a downgrade, old traffic was read as new |
| [407](407-rotations-outgrow-a-slow-link.md) | After about 100 rotations, handshakes outgrew a slow link |
| [508](508-showings-are-outside-the-share.md) | Showings of a stamp are outside the share |
| [555](555-killed-in-a-witnesss-dial.md) | A coordinator that was killed in a witness's dial was shown its stamp too late |
| [556](556-a-long-chain-past-a-stranger.md) | A stranger could keep a branch that had missed six rotations from renewing |
| [842](842-overtaken-packets.md) | Overtaken packets left a healthy branch out |
| [1016](1016-a-test-beyond-a-small-share.md) | A first test took twice a small share |
| [1017](1017-a-low-rate-in-the-roster.md) | A low rate in the roster was ignored |
| [1018](1018-a-mended-link-stayed-slowed.md) | A mended link stayed slowed |
| [1356](1356-a-stale-rate-stayed.md) | A branch kept a stale coordinator's rate |
| [1357](1357-a-dial-lost-its-room.md) | A restarted branch's dial hung for 20 s |
| [1407](1407-waiting-for-the-share-counted-as-lag.md) | A wait for the share counted as lag |
| [1408](1408-much-jitter-overrates-a-link.md) | Much jitter can make a test overrate a link |
| [1362](1362-dead-neighbours-hold-up-the-writer.md) | Dead neighbours hold up the UDP writer |
| [1802](1802-applications-were-outside-the-share.md) | Joins and renewals were outside the share |
| [1804](1804-tput-was-outside-the-share.md) | `--plan tput` was outside the share |
| [2161](2161-an-idle-link-takes-twice-its-bytes-open.md) | An idle link takes twice its bytes (open) |
| [3340](3340-stalls-added-up-to-a-fall.md) | Stalls that were far apart added up to a fall of the rate |
| [3341](3341-chance-losses-in-a-test.md) | Chance losses made a bucket pass for a rate |
| [3342](3342-a-test-that-nobody-paid-for.md) | A test whose coordinator died was never paid for |
| [3343](3343-a-password-that-spoils-the-proxys-url.md) | A password that spoilt the proxy's URL |
| [3344](3344-a-long-queue-was-rated-too-low.md) | A link with a long queue was rated 6% too low |
| [3345](3345-a-change-of-transport-passed-the-share.md) | A change of transport passed the share |
| [3582](3582-a-narrowed-path-was-found-late.md) | A path that narrowed was found after a minute |
| [3583](3583-five-askers-passed-the-share.md) | Five coordinators that all asked passed a link's share |
| [3680](3680-a-narrow-path-passed-for-a-slow-one.md) | A narrow path passed for a slow one |
| [3681](3681-a-wrong-fall-lasted-ten-seconds.md) | A wrong fall lasted for ten seconds |
| [3621](3621-an-echo-spoilt-the-first-test.md) | An echo spoilt a slow link's first test |
| [3682](3682-a-restart-raised-a-rate.md) | A restart raised a rate to the roster's |
| [3712](3712-a-restart-forgot-a-test.md) | A restart forgot the test that was under way |
| [3890](3890-a-stall-in-the-first-test.md) | A stall in the first test held questions up for a minute |
| [4200](4200-a-slow-branch-drops-its-own-handshake.md) | A slow branch dropped the end of its own handshake |
| [4254](4254-renewal-fell-back-only-after-a-time-out.md) | Joining and renewing fell back on TCP only after a time-out |
| [4450](4450-dns-down-loses-the-proxy.md) | A branch lost its proxy while DNS was down |
| [4451](4451-a-proxy-waits-for-dns.md) | A branch with a proxy waited for silent DNS |
| [4452](4452-a-stale-flow-keeps-a-shop-on-tcp.md) | A router's stale flow kept a shop on TCP |
| [4453](4453-a-fallen-rate-delays-dials.md) | A fallen rate outlived its line, and delayed dials |
| [4454](4454-old-halves-spoil-new-packets.md) | Old halves spoilt new packets |
| [4455](4455-a-renewal-cuts-a-long-reply.md) | A renewal cut a long reply |
| [4456](4456-tcp-loss-drops-healthy-shops.md) | Losses on TCP dropped healthy shops |
| [4457](4457-a-proxys-repeats-pass-the-share.md) | A proxy's repeats passed the share |
| [4458](4458-a-bucket-hides-a-low-rate-open.md) | A bucket hides a fall below 128 Kb/s, or of the way down (open) |
| [4460](4460-a-slowed-link-is-filled.md) | A link that slowed behind a bucket was filled |
| [4461](4461-a-renewal-delays-a-long-proof-open.md) | A renewal delays a long proof (open) |
| [4459](4459-stalls-hold-a-rush-up.md) | Stalls made a slow link hold a rush up |
| [4851](4851-a-successor-took-the-share-for-lag.md) | A successor took a wait for the share as lag |
