# Bug 4450: a branch lost its proxy while DNS was down

**How it showed.** `HTTPS_PROXY` had a host name. DNS failed and the proxy restarted, and the branch was not back in 90 s. It now takes 4 s.

**Found by** a model testing links on the kernel's own networking.

**Cause.** The address book kept only coordinators' addresses.

**Fix.** It also keeps the address at which a proxy last opened a stream. A dial or a renewal uses that if the name's lookup fails. The name goes first, so that a proxy's password goes to an old address only while DNS gives none.

**Test.** `link.TestAProxysAddressOutlastsDNSAndARestart`.

**Cost, and what is left.** `addresses.json` has one more key, in the same form. If DNS is silent and does not refuse, each dial waits 5 s for it.
