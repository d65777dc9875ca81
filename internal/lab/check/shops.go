package check

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/lab/check/shops"
)

// faultsRun names what Run does, beside the kinds of package shops.
const faultsRun = "faults"

// Runs lists those that RunEach can make.
func Runs() []string {
	runs := []string{faultsRun}
	for _, kind := range shops.Kinds() {
		runs = append(runs, string(kind))
	}
	return runs
}

// RunEach makes some of Runs, and returns one record of them all. That of the faults needs an idle machine, so the others follow it.
// After an error, the record is what had been written until then, or nil.
func RunEach(ctx context.Context, config Config, runs []string) (record *Record, err error) {
	record = &Record{Seed: config.Fleet.Seed}
	if slices.Contains(runs, faultsRun) {
		record, err = Run(ctx, config)
		if err != nil {
			return record, err
		}
	}
	kinds := slices.DeleteFunc(shops.Kinds(), func(kind shops.Kind) bool { return !slices.Contains(runs, string(kind)) })
	_, noEtcd := exec.LookPath("etcd")
	if config.Logger != nil && len(kinds) > 0 {
		config.Logger.Info("checking smaller fleets", "runs", kinds, "with_standbys", noEtcd == nil)
	}
	record.Shops = make([]*shops.Record, len(kinds))
	failures := make([]error, len(kinds))
	var together sync.WaitGroup
	for i, kind := range kinds {
		spec := config.Fleet
		if spec.Dir != "" {
			spec.Dir = filepath.Join(spec.Dir, string(kind))
		}
		together.Go(func() { record.Shops[i], failures[i] = shops.Run(ctx, kind, spec, noEtcd == nil) })
	}
	together.Wait()
	record.Shops = slices.DeleteFunc(record.Shops, func(r *shops.Record) bool { return r == nil })
	return record, errors.Join(failures...)
}

func shopsPromises() (promises []Promise) {
	for _, promise := range shops.Promises() {
		promises = append(promises, Promise(promise))
	}
	return promises
}

// shops adds the verdicts on the runs of that package.
func (j *judge) shops() {
	for _, record := range j.Shops {
		verdict := shops.Judge(record)
		for promise, tests := range verdict.Tests {
			j.verdict.Tests[Promise(promise)] += tests
		}
		for _, v := range verdict.Violations {
			j.verdict.Violations = append(j.verdict.Violations, Violation{Promise(v.Promise), v.At, v.Where, v.What})
		}
		for _, act := range record.Acts {
			j.verdict.Seen["shops"][string(act.Action)]++
		}
		j.verdict.Seen["shops"][fmt.Sprint("replies in ", record.Kind)] += len(record.Replies)
	}
}
