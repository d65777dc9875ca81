package main

import (
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/fetching"
	"github.com/fernway/treetop/internal/branch/store"
)

// branchProcs is how many cores a branch uses at once unless GOMAXPROCS is set.
// It is a guest on its cache's machine, and two let it ingest while it answers.
const branchProcs = 2

// branchGCPercent keeps garbage to a quarter of the heap, which has the caches but not the rows.
const branchGCPercent = 25

func newBranchCommand() *cobra.Command {
	var f nodeFlags
	var coordinators []string
	var keyLimit, memoryKeys int
	var shortenTo, backupEvery time.Duration
	var backupDir string
	cmd := &cobra.Command{
		Use:   "branch",
		Short: "Run a branch: count a cache's updates, and answer coordinators",
		Long: `Run a branch: count a cache's updates, and answer coordinators.

A branch acknowledges an update only once it is on disk. It dials out to every coordinator,
so it needs no open port, and goes on counting while none can be reached.`,
		Example: `  treetop branch --data /var/lib/treetop/branch --identity b0000.pem --coordinator hq.example:7070
  printf 'key\trequests\n/logo.png\t3\n' |
    curl --data-binary @- -H 'Content-Type: text/tab-separated-values' http://127.0.0.1:7071/v1/updates`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkCoordinators(coordinators); err != nil {
				return err
			}
			if keyLimit < 1 || keyLimit > store.MaxKeyLimit {
				return usagef("--key-limit must be 1 to %d, not %d", store.MaxKeyLimit, keyLimit)
			}
			if memoryKeys < 1 || memoryKeys > store.MaxMemoryKeys {
				return usagef("--memory-keys must be 1 to %d, not %d", store.MaxMemoryKeys, memoryKeys)
			}
			if backupEvery < time.Second {
				return usagef("--backup-every must be at least 1s, not %v", backupEvery)
			}
			if err := f.prepare(cmd); err != nil {
				return err
			}
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(min(branchProcs, runtime.GOMAXPROCS(0)))
			}
			collectSooner(branchGCPercent)
			node, err := branch.Open(branch.Config{
				Dir: f.dir, Identity: f.identity, ProgressFile: f.identityFile + branch.ProgressSuffix, HTTP: f.http, Coordinators: coordinators,
				Counters: f.counters, Hour: f.hour, Retention: f.retention, Shorten: shortenTo != 0 && shortenTo == f.retention, KeyLimit: keyLimit,
				MemoryKeys: memoryKeys, BackupDir: backupDir, BackupEvery: backupEvery, Sockets: fetching.Kernel,
				Build: buildVersion(), Now: f.now, Logger: f.log, Registry: f.registry,
			})
			if err != nil {
				return err
			}
			return node.Run(cmd.Context())
		},
	}
	cmd.Flags().StringSliceVar(&coordinators, "coordinator", nil, "the `HOST:PORT` of a coordinator's --listen-branches; name each one (required)")
	cmd.Flags().IntVar(&keyLimit, "key-limit", store.DefaultKeyLimit, "how many keys make the branch full; each takes about 100 bytes of disk")
	cmd.Flags().IntVar(&memoryKeys, "memory-keys", store.DefaultMemoryKeys, "how many keys stay in memory, at about 65 bytes each; the smallest of any more move to the disk")
	// This frees the memory and the disk that a longer retention took. It is off because forgetting
	// cannot be undone, and --retention may be a typo that 'treetop join' copied. Give it when you
	// shorten the fleet's retention on purpose (journal decision 322).
	cmd.Flags().DurationVar(&shortenTo, "shorten-retention-to", 0, "let a data folder that has kept more forget by --retention, if that is this `DURATION`")
	// This keeps a shop's keys through the loss of its data folder. It is off because only the
	// installer knows a folder with room. The package sets it (journal decision 3552).
	cmd.Flags().StringVar(&backupDir, "backup-dir", "", "a `FOLDER`, best on another disk, in which the branch keeps its last two backups")
	cmd.Flags().DurationVar(&backupEvery, "backup-every", 24*time.Hour, "how often it takes one")
	f.register(cmd, "127.0.0.1:7071")
	cobra.CheckErr(cmd.MarkFlagRequired("coordinator"))
	return cmd
}

func checkCoordinators(addrs []string) error {
	for i, addr := range addrs {
		_, port, err := net.SplitHostPort(addr)
		if err != nil || port == "" || port[0] == '/' || slices.Contains(addrs[:i], addr) {
			return usagef("--coordinator must be HOST:PORT, each given once, not %q", addr)
		}
	}
	return nil
}
