# 3141: a branch remembers its coordinators' addresses

**The problem.** With DNS down, a cut of 30 s kept a shop away for as long as DNS stayed down, though its coordinator had not moved. It is now back in 2 s.

- **DNS comes first,** since names do move. Remembered addresses serve only when a lookup fails or takes over a second. A slow answer is kept for the next dial, or a slow resolver would hide a move for ever.
- **Only an answer that has led to a connection is saved.** Otherwise a captive portal's lie, and then an outage, would replace the good address.
- **Not chosen:** always dialling the remembered address after DNS's own. That would cure a resolver that lies, but a branch could stay with an old coordinator that is still running.
- The file also has the transport, which takes a restart without UDP from 9.9 to 2.7 s. Anything in it can cost only a failed dial, so a damaged one is dropped.
