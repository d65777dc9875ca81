# What the fixes of 0.3.0 cost a rush

The fixes add a little to each request and answer: the steps of the coordinator's clock, and the lists of losses and of removed branches. None was meant to change the wait.

We ran `e805e1da` and `ee3512b0` in turn on 32 quiet cores. A real coordinator with four cores asked 2,400 stand-ins over emulated links, with 400 operators, 40 analysts and a rush:

```sh
treetop lab bench --stand-ins 48 --shape mixed,appeal=1.2 --cores 4 --coordinator-arg=--memory=8000 --coordinator-arg=--port-pps=300000 \
  --counters 1000000 --rate 2100 --backdate 3h --prelude 15m --seed 770113 load,operators=400,analysts=40,rushes=2m,rush-at=50s,for=110s
```

| Of 716 questions | `e805e1da` | `ee3512b0` |
| --- | --- | --- |
| p99, in seconds | 8.75, 11.69, 7.69 | 14.16, 7.49, 8.41 |
| Median | 1.01, 0.96, 0.95 | 0.95, 0.96, 0.96 |
| Waits over 2.5 s | 44, 46, 38 | 59, 39, 51 |
| An answer's time on the coordinator's cores, in ms | 196, 161, 149 | 158, 158, 164 |
| Bytes a question on a link of 128 Kb/s | 930, 931, 909 | 917, 906, 928 |

None was refused or wrong. The runs of one build differ more than the builds do, and both miss the target of 2.5 s.

After the last fixes we did the same with `97d2026e`, on the new seed 418607, which has 569 questions. Again none was refused or wrong.

| | `e805e1da` | `97d2026e` |
| --- | --- | --- |
| p99, in seconds | 8.79, 5.22, 4.67 | 5.01, 5.06, 5.04 |
| Waits over 2.5 s | 28, 22, 22 | 24, 20, 22 |
| An answer's time on the cores, in ms | 242, 187, 199 | 182, 183, 188 |
