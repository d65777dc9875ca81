# Bug 6: damage to fleet.db was believed

**How it showed.** One flipped bit could lift a revocation, lower a mark or cause a panic. A file that was cut to nothing passed for a new one.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** bbolt has checksums only on its first two pages, and falls back on the previous transaction if one of those fails. A checksum on each value would not have shown a missing key or that fallback.

**Fix.** `fleet.db` is now one plain file with one checksum, replaced whole by renaming (`roster/file.go`). It is created in the same way, so an empty file is damage too. Its folder is synced after each write, and that folder's parents when it is made. bbolt only reads the files of earlier builds, in which a flipped bit still cannot be noticed.

**Test.** `test/e2e/roster_damage_test.go`; `roster.TestAnyDamageToTheFileIsRefused` tries every bit and every length. `TestFleetDBAndItsNewFoldersSurviveAPowerCut` checks the syncs under `strace`.

**Cost.** A new format, which earlier builds refuse. Each save writes the whole file. A damaged file stops the start until a person replaces or removes it.
