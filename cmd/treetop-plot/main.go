// Treetop-plot draws the plots of docs/results.md from benchmark runs. It is a
// program of its own so that treetop need not carry fonts.
package main

import (
	"errors"
	"fmt"
	"os"
)

const usage = `usage:
  treetop-plot keep   RUN.csv REPORT.json      keep what the plots need of 'treetop lab bench --json'
  treetop-plot waits  PLOT.png RUN.csv[:N]...  the distribution of waits by class; a panel for each load phase
  treetop-plot bytes  PLOT.png RUN.csv[:N]...  bytes by shape, from the first, familiar and tput phases
  treetop-plot growth PLOT.png RUN.csv[:N]...  waits and the coordinator's cost by the fleet's size, from load phases
:N takes only a run's Nth phase, counted from 1`

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 3 && args[0] == "keep" {
		return keep(args[1], args[2])
	}
	figures := map[string]func([]phase) (figure, error){"waits": waitsFigure, "bytes": bytesFigure, "growth": growthFigure}
	if len(args) < 3 || figures[args[0]] == nil {
		return errors.New(usage)
	}
	var phases []phase
	for _, source := range args[2:] {
		more, err := readPhases(source)
		if err != nil {
			return err
		}
		phases = append(phases, more...)
	}
	f, err := figures[args[0]](phases)
	if err != nil {
		return err
	}
	return f.save(args[1])
}
