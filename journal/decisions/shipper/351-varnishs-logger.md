# 351. Reading Varnish's ring

**Problem.** `varnishncsa` starts at the end of Varnish's ring. Four seconds down lost 12,336 lines at 3,000 requests a second, with no sign. It also misses the first requests after each start of Varnish.

| Option | Verdict |
| --- | --- |
| Report a gap at each start of `varnishncsa` | Every reboot would need a person. |
| Compare Varnish's counters with the lines | Workers add to those lazily, and they vanish with Varnish. |
| Splice `varnishncsa -d` onto a live one, at the spool's last line | The first guess. A request with over 8 KB of records is written in pieces, so one that spans the splice is in neither output. A reader that lags also cannot be trusted to finish the ring of a Varnish that has exited. |
| Link `libvarnishapi` | Ends the static binary, and its cursor cannot be saved. |
| **Map the ring, and give whole transactions to `varnishncsa -r`** | Chosen. A place is one number, and a mapping outlives Varnish. |

Only the last was built; the rest is reasoning.

The cost is reliance on the ring's layout, which is not a public interface. A ring with an unknown marker is refused, and the branch is then not fed.
The logger's tests pass on Varnish 6.0.16, 6.6.1, 7.1.1 and 7.7.1.

**Wrong guesses.**

- That tags keep their numbers. `Begin` is 76 in 7.1, and 74 in 7.7, where every test failed with a gap. The logger now asks `varnishlog`.
- That `varnishncsa` fails if it is interrupted. It exits with 0, so a short output would have passed for whole. It now runs with signals blocked.
