# Check 2165: Six leads

A model tried six leads that were on no list of bugs.

| Lead | Outcome |
| --- | --- |
| A slow list is dropped before its `wait` ends (P172). | Shown in simulation. Open: [2160](../bugs/scheduling/2160-a-slow-list-is-dropped-before-the-wait-ends-open.md). |
| A client does not keep trying for 15 s (P177). | Shown: [2164](../bugs/api/2164-a-client-does-not-wait-for-a-restart.md). |
| An idle link takes over 30 bytes a second (P180). | Shown. Open: [2161](../bugs/link/2161-an-idle-link-takes-twice-its-bytes-open.md). |
| `restore -` ignores Ctrl-C. | Fixed: [2162](../bugs/api/2162-ctrl-c-did-not-end-a-wait-for-input.md). |
| Squid's key for an IPv6 host is cut. | Fixed: [2163](../bugs/shipper/2163-squids-ipv6-hosts-were-cut.md). |
| A new token gets 401. | It did in one of two tries, and worked a second later. A node reads its tokens at most once a second, and nothing promises sooner. |
