# 4300: one type of figure

**The problem.** A count is a total in one field of an answer and a lower bound in the next. Tables, CSV, metrics and the console each worked out which, by five rules, and each missed some notes (4302 to 4305).

**The choice.** `client.Figure` is exact, bounded, estimated or unknown. Its fields are private, and only an answer's methods in `client/figure.go` make one. `Plus` and `Share` keep the weaker kind. `display/figure.go` writes it, and the console's `figure.js` is the twin of both.

**Not chosen: a kind in the JSON, set by package `answer`.** That would spare the console its twin of the rule. But:

- An absent kind would have to mean exact, so a new command would print an older coordinator's lower bounds unmarked during an upgrade.
- `answer` does not know the notes. Package `question` adds partly counted counters, losses and the doubt of an unverified answer afterwards.
- The client and `cli` may not import the coordinator, so the type would be in `client` anyway.

**What stays plain.** A closed or removed branch, a stopped shipper, and outside reports a late start say which branches or times an answer is about. They are named beside it, and change no figure's kind. JSON, CSV and Prometheus keep their documented fields, so there the mark is in the status and the notes.

**The test.** `TestANumberWithoutAMarkIsTheTruthInEveryOutput` gives five real fleets one trouble each and a sixth none, and reads one count from every output. `TestTheConsoleSaysWhatTheCommandLineSays` holds the twins together on random answers.

**Cost.** The coordinator makes figures only for a scrape, so a question's path does no more work.
