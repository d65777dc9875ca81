# 3521: what is being fetched now

**The problem.** Varnish, Squid and every followed log tell of a download or a tunnel only when it ends. At 512 Kb/s, 2 GB were unseen for nine hours, while `traffic` said 0%.

**The choice.** At each report of a shipper on its own machine, which is every 10 s, a branch lists the TCP sockets and compares what each has received. The rate and the three largest peers go beside its sums over all objects, in no snapshot.

- **Whose sockets.** Those that lead to other machines' servers, of users other than root who have a client connected. That needs no setting, and leaves out a backup over the shop's network. Clients' addresses are never kept.
- **Nothing seen is no sample.** A cache in another network namespace cannot be seen, and must not pass for an idle one.
- **Not chosen: the shipper samples.** That would also serve a branch on another machine. But the shipper parses what strangers write, and its unit would need netlink, which the branch's has.
- **Not chosen: the interface's counters.** They include the shop's own side, and name no peer.

**Cost.** 17 ms a reading, on a machine with thousands of sockets. Under 100 bytes in a reply to `traffic`, and none in any other. It misses connections that open and close between two readings, which the logs have.
