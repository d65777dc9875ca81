// Package doctor checks what commonly goes wrong on a machine that runs a node or a shipper, and says what to do.
//
// It changes nothing. In particular it never connects with a branch's identity, since a coordinator counts neither of two processes that share one.
package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/transport/link/stream"
)

// patience is how long a node has to answer. The slowest links take under a second.
const patience = 4 * time.Second

// A Level says how bad a Finding is.
type Level string

// A Problem stops counts or answers now. A Warning will, or makes them less useful.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Problem Level = "problem"
)

// A Finding is the outcome of one check. Advice is empty if it is OK.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	Found  string `json:"found"`
	Advice string `json:"advice,omitempty"`
}

// A check makes the findings of one name.
type check string

func (c check) ok(format string, args ...any) Finding {
	return Finding{Check: string(c), Level: OK, Found: fmt.Sprintf(format, args...)}
}

func (c check) warn(found, advice string) Finding { return Finding{string(c), Warning, found, advice} }

func (c check) fail(found, advice string) Finding { return Finding{string(c), Problem, found, advice} }

// A Node is the settings of a branch or a coordinator, as its flags give them.
type Node struct {
	Dir, Identity   string
	Listen, TLSCert string
	// Tokens is the node's file of them, and Token one that the doctor may show it.
	Tokens, Token string
	// UDP has the coordinators that a branch dials, or a coordinator's own port.
	UDP []string
	// Getenv gives a branch's variables, which may name a proxy.
	Getenv func(string) string
}

// Branch checks a branch.
func Branch(ctx context.Context, n Node) []Finding {
	findings := []Finding{checkIdentity(n.Identity, false), checkDisk(n.Dir), checkClockIsSet(), checkTokens(n.Tokens)}
	state, running := checkRunning(ctx, n)
	if state != nil { // the fleet's settings can add coordinators
		n.UDP = slices.Concat(n.UDP, slices.DeleteFunc(state.Dialled, func(addr string) bool { return slices.Contains(n.UDP, addr) }))
	}
	for _, addr := range n.UDP {
		findings = append(findings, checkTransports(ctx, addr, stream.FromEnvironment(n.Getenv))...)
	}
	findings = append(findings, running...)
	if state != nil {
		findings = append(findings, state.findings(len(n.UDP))...)
	}
	return findings
}

// Coordinator checks a coordinator.
func Coordinator(ctx context.Context, n Node) []Finding {
	findings := []Finding{checkIdentity(n.Identity, true), checkDisk(n.Dir), checkClockIsSet(), checkBuffers(), checkTokens(n.Tokens)}
	for _, addr := range n.UDP {
		findings = append(findings, checkOwnPort(ctx, addr), checkOwnTCP(ctx, addr))
	}
	state, running := checkRunning(ctx, n)
	if state != nil {
		running = append(running, state.checkLimits()...)
	}
	return append(findings, running...)
}
