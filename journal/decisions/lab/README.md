# The lab

| | Subject | Superseded |
| --- | --- | --- |
| [40](040-link-emulator.md) | A link emulator that says when not to believe it. | |
| [41](041-fleet-launcher.md) | 2,400 processes on one machine. | |
| [42](042-the-coordinators-port.md) | A port for the coordinator, so that one machine can collapse too. | |
| [43](043-faults.md) | More faults, drawn from one schedule, and a disk that hangs. | |
| [45](045-workload.md) | Traffic that can be made again instead of kept. | |
| [46](046-oracle.md) | Checking every answer in full. | |
| [47](047-measuring.md) | Keeping the benchmark honest. | |
| [48](048-traffic-as-parameters.md) | Traffic as a few parameters, ordinary and hard. | |
| [49](049-the-operators-mix.md) | The operators' mix, with no warm-up. | |
| [70](070-emulator-against-real-links.md) | The emulator against real shaping. | |
| [81](081-searching-for-bad-cases.md) | Searching for bad cases, and running on real logs. | |
| [90](090-simulating-the-fleet.md) | Simulating the whole fleet: its memory, its model of the cores, how well it agrees, and what a million answers found. | |
| [120](120-unkind-links.md) | Links that differ: token buckets, slower ways up and wrong rates. The emulated bucket against Linux's own. | |
| [121](121-dashboards-rushes-and-the-targets.md) | Dashboards and rushes in the mix, one command for the targets, and what `4c62676` makes of them. | |
| [220](220-a-thousand-hosts.md) | Preparing a run on a thousand hosts. | |
| [202](202-a-rehearsal-at-full-size.md) | A rehearsal at full size, what it showed, and a rule that did not pay. | |
| [221](221-a-smaller-lab.md) | The parts of the lab that were deleted, and why. | |
| [313](313-the-check-under-one-authority.md) | One strict judge, and why timed questions queued. | |
| [390](390-tests-in-tiers.md) | A quick tier of tests, and what keeps the full one from five minutes. | |
| [413](413-simulating-full-size-branches.md) | Full-size branches in two minutes instead of thirty, and a seed that did not repeat. | |
| [414](414-the-simulation-against-real-runs.md) | Read times, warm links, and how far the simulation agrees with real runs. Why the emulator ran late. | |
| [690](690-the-question-for-many-hosts.md) | What only the whole fleet can show, and what the lab needed for it. | |
| [780](780-stand-ins.md) | A real coordinator's cost at 2,400 branches, on eight cores. | |
| [781](781-a-check-in-two-replays.md) | The whole fleet's answers, checked in about a third of the time. | |
| [782](782-the-questions-for-many-hosts-again.md) | What the stand-ins left for the whole fleet to show. | |
| [2766](2766-eight-groups.md) | Eight groups of packages | |
| [3120](3120-a-process-for-each-test.md) | A process for each test, marks in place of lists, and listed seeds. | |
| [3021](3021-where-the-time-goes.md) | Measuring where a question's time and a link's bytes go, and a label that misled. | |
| [3400](3400-the-question-for-many-hosts.md) | The question for many hosts, a third time | |
| [3402](3402-rpm-and-image.md) | An RPM, and an image without an engine | |
| [3501](3501-a-lab-for-9600-stand-ins.md) | A lab for 9,600 stand-ins | |
| [3700](3700-the-last-question-for-many-hosts.md) | The question for many hosts, a fourth time | |
| [5200](5200-the-question-for-many-hosts-a-fifth-time.md) | The question for many hosts, a fifth time |  |
