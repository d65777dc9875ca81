# 2660. Varnish finishes its log before it stops

**Problem.** Varnish logs a request at its end, and a worker that exits ends none ([bug 2105](../../bugs/shipper/2105-a-stop-drops-what-is-under-way.md)). So a restart lost each download, or left every counter partly counted.

| Option | Verdict |
| --- | --- |
| Compare with `client_req` | With kept connections it lagged by 2,400 to 3,100 requests, nearly a second's load. |
| Mark each unfinished request | Nearly every restart of a busy shop is marked. It stays as the fallback. |
| Wait for the downloads | A stop could take hours. |
| **Shut the worker's sockets, and wait for its log** | Chosen. A trial logged 15 of 15 cut downloads, against 0 of 15. |

An `ExecStop` step copies the worker's sockets with `pidfd_getfd`. It finds the ring through the manager's `/proc/PID/cwd`, so no `-n` or mount can hide it, and checks that the worker is that manager's child.

- **Listening sockets get a filter that drops all.** The trial shut them. By Varnish's source each failed `accept` then logs a record with no pause, which could overrun the ring. A Unix socket heeds no filter, so it is shut and made non-blocking.
- **Clients are first shut only for reading,** for up to 0.5 s. Short replies then arrive whole, so none counts that its client never got.
- **The step ends by signalling the manager.** systemd would signal the worker too, which then dies without its last record. That record tells a stop from a kill, so a step that failed leaves a mark.
- **The package's generator adds the steps,** so a site's own command gets them too, and an upgrade needs no set-up.

| The package under systemd, with 12 clients and a download at each of four restarts | Served | Counted | A restart took |
| --- | --- | --- | --- |
| `pidfd_getfd` refused, as `systemd-nspawn` does by default | 24,567 and 4 | 24,567 and 0, partly counted | 0.9 to 1.2 s |
| allowed | 16,142 and 4 | all, with no mark | 1.5 to 1.8 s |
| allowed, again | 26,547 and 4 | all, with no mark | 1.4 s |

**Wrong guess.** That the ring shows all that is under way. A fetch whose client had left was unknown to a cursor that started late, and the step returned too soon. It now waits for the backends' sockets too.

**Cost.** A stop with a download takes 0.6 s longer. A request that still waits for its origin is logged as the 503 that Varnish then makes.
