// Treetop-plot draws the waits of benchmark runs. It is a
// program of its own so that treetop need not carry fonts.
package main

import (
	"errors"
	"fmt"
	"os"
)

const usage = `usage:
  treetop-plot waits    PLOT.png REPORT[:ROW,...]...  the share of each class that is still waiting
  treetop-plot timeline PLOT.png REPORT[:ROW,...]...  every question's wait over time, with the rushes and faults
A REPORT is a JSON file from 'treetop lab targets --out' or 'treetop lab bench --json', or that file gzipped`

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	figures := map[string]func([]phase) figure{"waits": waitsFigure, "timeline": timelineFigure}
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
	return figures[args[0]](phases).save(args[1])
}
