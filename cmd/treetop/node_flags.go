package main

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

var counterName = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

// nodeFlags are what branches and coordinators have in common.
type nodeFlags struct {
	dir, identityFile string
	http              httpapi.Config
	counters          []string
	hour, retention   time.Duration
	clockOffset       time.Duration
	logLevel          string

	// prepare fills these.
	identity *pki.Identity
	log      *slog.Logger
	registry *prometheus.Registry
}

func (f *nodeFlags) register(cmd *cobra.Command, listen string) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.dir, "data", "", "the node's data `DIR`, made if it does not exist (required)")
	flags.StringVar(&f.identityFile, "identity", "", "the node's .pem `FILE` from 'treetop pki' or 'treetop join'; renewed in place (required)")
	flags.StringVar(&f.http.Addr, "listen", listen, "the `HOST:PORT` for HTTP; off loopback it needs the next three")
	// HTTPS lets other hosts reach the node. It is off because it needs a certificate that only the site can get, so the node serves loopback
	// alone. Turn it on with any other --listen. Its cost was not measured, and no journal entry covers it.
	flags.StringVar(&f.http.TLSCert, "tls-cert", "", "the PEM `FILE` of the certificate for HTTPS; renewed in place")
	flags.StringVar(&f.http.TLSKey, "tls-key", "", "the PEM `FILE` of its key")
	// Tokens keep out strangers, also those whom a relay on this machine lets in. They are off because each client must first be given one. Turn
	// them on for every real node; 'treetop join' does for a new branch. There is no figure for the gain: see journal bug-44 and bug-118.
	flags.StringVar(&f.http.Tokens, "tokens", "", "the `FILE` that 'treetop token' writes; changes need no restart")
	// The audit log shows who asked and who changed what. It is off because someone must choose a file and rotate it. Turn it on where several
	// people administer. Nothing about it was measured (journal 132).
	flags.StringVar(&f.http.AuditLog, "audit-log", "", "the `FILE` in which to record refusals, questions and administrators' acts")
	flags.StringSliceVar(&f.counters, "counters", item.DefaultCounters(), "the `NAMES` of up to 8 counters; the same on every node, where new ones may be added at the end")
	flags.DurationVar(&f.hour, "hour", time.Hour, "the length of an hour for windows; shorten it only to test, and on every node alike")
	// A retention frees the memory of idle keys, and so keeps a branch from filling. It is off because it forgets counts for good, and with them
	// the lifetime totals. Turn it on if new URLs never stop coming. What it frees on real traffic was not measured (journal 13 and 15).
	flags.DurationVar(&f.retention, "retention", 0, "forget keys unchanged for this long, such as 840h; the same on every node (default: forget nothing)")
	flags.StringVar(&f.logLevel, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
	// An offset lets the lab show that a wrong clock makes no window wrong. It is off because it is a fault: use it only in a test. There is no
	// gain to measure (journal 14).
	flags.DurationVar(&f.clockOffset, "clock-offset", 0, "run with a wrong clock, to test a fleet")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("data"), cmd.MarkFlagRequired("identity"), cmd.MarkFlagDirname("data"), flags.MarkHidden("clock-offset")))
}

// prepare checks the flags and loads what they name.
func (f *nodeFlags) prepare(cmd *cobra.Command) (err error) {
	var level slog.Level
	switch {
	case f.dir == "":
		return usagef("--data must name a folder")
	case level.UnmarshalText([]byte(f.logLevel)) != nil:
		return usagef("--log-level must be debug, info, warn or error, not %q", f.logLevel)
	case f.hour < time.Second || f.hour%time.Second != 0:
		return usagef("--hour must be a whole number of seconds, not %v", f.hour)
	case f.retention < 0 || f.retention%f.hour != 0:
		return usagef("--retention must be a whole number of hours of %v, not %v", f.hour, f.retention)
	case len(f.counters) == 0 || len(f.counters) > item.MaxCounters:
		return usagef("--counters must name 1 to %d counters", item.MaxCounters)
	}
	for i, name := range f.counters {
		if !counterName.MatchString(name) || name == "key" || slices.Contains(f.counters[:i], name) {
			return usagef("--counters: %q must be a name like bytes_saved, given once, and not \"key\"", name)
		}
	}
	f.identity, err = pki.Load(f.identityFile)
	if err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	f.log = daemonLog(cmd, level)
	f.registry = prometheus.NewRegistry()
	f.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	f.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "treetop_build_info", Help: "Always 1, labelled with the binary's version.", ConstLabels: prometheus.Labels{"version": buildVersion()},
	}, func() float64 { return 1 }))
	return nil
}

func (f *nodeFlags) now() time.Time { return time.Now().Add(f.clockOffset) }
