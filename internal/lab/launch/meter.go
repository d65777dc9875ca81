package launch

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
)

// A Meter reports what this host's part of a fleet takes of the machine.
type Meter struct {
	fleet    *Fleet
	at       time.Time
	cpu      map[string]time.Duration
	lateness emulator.Lateness
}

// NewMeter returns a meter that counts from now.
func (f *Fleet) NewMeter() *Meter {
	m := &Meter{fleet: f, cpu: make(map[string]time.Duration)}
	m.Read()
	return m
}

// Read returns a line for each kind of process and one for the links, covering
// the time since the last reading.
func (m *Meter) Read() string {
	var text strings.Builder
	now := time.Now()
	line := func(name string, u Usage) {
		fmt.Fprintf(&text, "%-14s %6.2f cores %7d MiB of its own %6d threads\n",
			name, (u.CPU-m.cpu[name]).Seconds()/now.Sub(m.at).Seconds(), u.Private>>20, u.Threads)
		m.cpu[name] = u.CPU
	}
	line("all branches", m.fleet.BranchUsage())
	for _, c := range m.fleet.Coordinators {
		line(c.name, c.Usage())
	}
	if etcd := m.fleet.Etcd; etcd != nil {
		line(etcd.name, etcd.Usage())
	}
	line("launcher", UsageOf(os.Getpid()))
	lateness := m.fleet.Emulator.Lateness()
	fmt.Fprintln(&text, "The links", lateness.Since(m.lateness))
	m.at, m.lateness = now, lateness
	return text.String()
}
