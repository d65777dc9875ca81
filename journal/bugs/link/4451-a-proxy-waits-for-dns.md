# Bug 4451: a branch with a proxy waited for silent DNS

**How it showed.** A shop's DNS dropped questions about outside names, which its proxy knew. The branch took 61 to 170 s to connect. It now takes 9 s.

**Found by** a model testing links on the kernel's own networking.

**Cause.** A lookup had a time limit only if the book had addresses to fall back on, and a search for a transport makes three.

**Fix.** A proxy is also something to fall back on, so a lookup for a name that has one is awaited for 2 s. A later answer serves the next dial. A join has a book of its own for that.

**Test.** `link.TestABranchWithAProxyDoesNotWaitForSilentDNS`.

**Cost, and what is left.** With a proxy and DNS slower than 2 s, the first dial by UDP is put off. `treetop doctor` still waits for the whole lookup.
