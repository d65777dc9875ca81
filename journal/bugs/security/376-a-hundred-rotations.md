# Bug 376: a branch could not follow a hundred rotations

**How it showed.** A branch that had missed 110 rotations logged "signature check attempts limit reached", and had to join again. One that had missed 90 renewed by itself.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** Go checks at most 100 signatures when it verifies a chain.

**Fix.** A branch follows the oldest successors one by one, until 64 certificates are left for Go. Each step must be to an authority with no limit on its usage or its path, so a coordinator's issuer is none. Real processes then followed 300 rotations.

**Tests.** `pki.TestABranchFollowsHundredsOfRotations` and `TestALongChainMakesNoAuthorityOfAnIssuer`.

**Cost.** None for a shorter chain. Every handshake still carries every authority, and Go takes no more than 256 KiB of certificates.
A slow link ends it far sooner, as it did before this fix. At 128 Kb/s with a queue of 2 s, a branch connected after 140 rotations and not after 160.
The certificates overrun the queue, and QUIC keeps only so much of a handshake behind a lost packet (`CRYPTO_BUFFER_EXCEEDED`).
