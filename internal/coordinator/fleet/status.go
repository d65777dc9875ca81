package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The codes of warnings. They are stable: alerts depend on them.
const (
	warnBehind      = "behind"
	warnUnvouched   = "unvouched"
	warnDuplicate   = "duplicate"
	warnViolation   = "protocol_violation"
	warnSettings    = "settings_differ"
	warnRefused     = "certificate_refused"
	warnCertificate = "certificate_expiring"
	warnClock       = "clock_skew"
	warnDisk        = "disk"
	warnFull        = "nearly_full"
	warnProducers   = "many_producers"
	warnNotFed      = "not_fed"
	warnGap         = "gap"
	warnBackup      = "backup_old"
)

// manyProducers is a tenth of what branchmark.MaxProgressBytes holds, with names of the usual length.
const manyProducers = 256

var warningCodes = []string{warnBehind, warnUnvouched, warnDuplicate, warnViolation, warnSettings, warnRefused, warnCertificate, warnClock, warnDisk, warnFull, warnProducers, warnNotFed, warnGap, warnBackup}

// Branches describes every branch on the roster, in order of name.
func (f *Fleet) Branches() client.Branches {
	members := f.Members()
	all := client.Branches{RosterVersion: members.Version, Branches: make([]client.Branch, len(members.All))}
	for i, m := range members.All {
		all.Branches[i] = m.branch.describe(m.Entry)
	}
	return all
}

func (b *branch) describe(entry roster.Entry) client.Branch {
	b.mu.Lock()
	defer b.mu.Unlock()
	v, mark := b.judge(), b.fleet.ledger.Mark(b.name)
	d := client.Branch{Name: b.name, State: v.state, Labels: entry.Labels, Kbps: entry.Kbps}
	warn := func(code, advice string) { d.Warnings = append(d.Warnings, client.Warning{Code: code, Advice: advice}) }
	if contact := v.lastContact(mark); !contact.IsZero() {
		d.LastContact = new(contact.UTC())
	}
	if b.turnedAway != nil && v.session == nil {
		warn(b.turnedAway.Code, b.turnedAway.Advice)
	}
	if v.duplicate {
		var addrs []string
		for _, s := range b.sessions {
			addrs = append(addrs, s.conn.RemoteAddr().String())
		}
		warn(warnDuplicate, detailDuplicate+" ("+strings.Join(addrs, ", ")+")")
	}
	if bad := b.recentViolation(); bad != nil {
		warn(warnViolation, bad.Detail+"; it has a defect or has been taken over: see its log, and reinstall it or revoke its certificate")
	}
	known := b.last
	if v.session != nil {
		known = &v.session.facts
		d.MeasuredKbps, d.Loss = v.session.conn.Measured()
		d.Transport = v.session.conn.Transport()
		d.RTTMillis = v.session.conn.Stats().RTT.Seconds() * 1000
	}
	if known == nil {
		return d
	}
	d.Version, d.Epoch, d.Seq = known.build, wire.FormatEpoch(known.epoch), known.seq
	d.Serial = pki.Serial(known.certificate)
	if known.disagreement != nil {
		warn(warnSettings, known.disagreement.Error())
	}
	if v.state == client.StateBehind {
		warn(warnBehind, detailBehind+describeDebt(known.progress, mark.Progress)+describeDoubts(known.troubles))
		// Its advice ends in an acceptance, which must not come before the producers have called.
		switch {
		case known.troubles&uint32(wire.Trouble_TROUBLE_UNHEARD) != 0:
		case known.troubles&uint32(wire.Trouble_TROUBLE_UNCONFIRMED) != 0:
			warn(warnUnvouched, "it was restored, and may lack a producer that began after the backup: let all its producers replay and then run 'treetop accept-loss'")
		case isUnvouched(known.troubles) && !mark.VouchesFor(known.accepted):
			warn(warnUnvouched, "it was restored, and this coordinator does not know which producers it had: start any coordinator that does, or let all its producers replay and then run 'treetop accept-loss'")
		}
	}
	// It is asked like any branch that is up, and answers list it as behind.
	if known.gaps.count > 0 {
		d.Gaps, d.NewestGaps = known.gaps.count, known.gaps.newest
		warn(warnGap, known.gaps.advice())
		if d.State == client.StateUp {
			d.State = client.StateBehind
		}
	}
	d.Feeds = known.feeds
	if advice := notFedAdvice(known.feeds); advice != "" {
		warn(warnNotFed, advice)
	}
	if n := len(known.progress); n > manyProducers || known.progress.Bytes() > branchmark.MaxProgressBytes/4 {
		warn(warnProducers, fmt.Sprintf("it has had %d producers, and coordinators remember each for good: give each program one lasting name", n))
	}
	if known.clock.skew.Abs() > b.fleet.clockTolerance() {
		warn(warnClock, fmt.Sprintf("its clock is %v off the coordinator's: set up time synchronisation on whichever is wrong", known.clock.skew.Round(time.Second)))
	}
	if known.troubles&uint32(wire.Trouble_TROUBLE_DISK) != 0 {
		warn(warnDisk, "its disk is full or failing, and it may be refusing updates: see its log")
	}
	if known.troubles&uint32(wire.Trouble_TROUBLE_NEARLY_FULL) != 0 {
		warn(warnFull, "its disk is nearly full, or it is at or near its limit of keys, beyond which new ones are counted as (other) or refused: make room, or set --retention on every node")
	}
	if known.troubles&uint32(wire.Trouble_TROUBLE_BACKUP_OLD) != 0 {
		warn(warnBackup, "its timed backups are failing: run 'treetop doctor' there")
	}
	if known.troubles&uint32(wire.Trouble_TROUBLE_CERTIFICATE) != 0 {
		warn(warnCertificate, "its certificate expires soon, or its identity file cannot be read or written: its log says why it has not renewed itself")
	}
	return d
}

// describeDoubts says what else a branch is waiting for.
func describeDoubts(troubles uint32) (text string) {
	if troubles&uint32(wire.Trouble_TROUBLE_UNHEARD) != 0 {
		text += "; its disk is old, and some producers have not called since: its /readyz names them"
	}
	if troubles&uint32(wire.Trouble_TROUBLE_BEYOND_REPLAY) != 0 {
		text += "; some of the loss cannot be replayed, so only 'treetop accept-loss' ends it"
	}
	return text
}

// describeDebt names the first few producers that have batches to replay.
func describeDebt(has, had branchmark.Progress) string {
	const most = 5
	var text strings.Builder
	producers := slices.Sorted(maps.Keys(has.Lacks(had)))
	for _, producer := range producers[:min(len(producers), most)] {
		fmt.Fprintf(&text, "; %s batches %d to %d", printable(producer), has[producer]+1, had[producer])
	}
	if len(producers) > most {
		fmt.Fprintf(&text, "; and %d more producers", len(producers)-most)
	}
	return text.String()
}

var (
	branchesDesc = prometheus.NewDesc("treetop_branches", "Branches on the roster, by state.", []string{"state"}, nil)
	warningsDesc = prometheus.NewDesc("treetop_branch_warnings", "Branches that have each warning.", []string{"code"}, nil)
	versionDesc  = prometheus.NewDesc("treetop_roster_version", "The version of the roster in use.", nil, nil)
)

// A collector exports counts over the fleet. A series for each branch would be 2,400 of each.
type collector struct{ fleet *Fleet }

func (collector) Describe(descs chan<- *prometheus.Desc) {
	descs <- branchesDesc
	descs <- warningsDesc
	descs <- versionDesc
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	all := c.fleet.Branches()
	states, warnings := map[client.State]float64{}, map[string]float64{}
	for _, b := range all.Branches {
		states[b.State]++
		for _, w := range b.Warnings {
			warnings[w.Code]++
		}
	}
	for _, state := range []client.State{client.StateUp, client.StateDown, client.StateBehind} {
		metrics <- prometheus.MustNewConstMetric(branchesDesc, prometheus.GaugeValue, states[state], string(state))
	}
	for _, code := range warningCodes {
		metrics <- prometheus.MustNewConstMetric(warningsDesc, prometheus.GaugeValue, warnings[code], code)
	}
	metrics <- prometheus.MustNewConstMetric(versionDesc, prometheus.GaugeValue, float64(all.RosterVersion))
}
