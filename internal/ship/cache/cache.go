// Package cache says what Treetop needs of a cache, and has the tools that the caches' packages share.
//
// To add a cache, implement Cache in a package beside nginx, squid and varnish, put its settings in
// deploy/caches, and list it in setup/caches.go. The layout of its lines goes in accesslog.
package cache

import (
	"context"
	"log/slog"
	"time"
)

// A Cache is one program on one machine. Embed Defaults for what it does not need.
type Cache interface {
	Installer
	Mover
	// Witness runs beside the keeper until ctx ends, and records in a spool the times at which it may lack
	// lines. It leaves alone a spool that is another cache's. every is the keeper's slowest pace.
	Witness(ctx context.Context, spool string, every time.Duration, logger *slog.Logger)
	// AddProbes adds those that concern this cache, for the shipper of a log.
	AddProbes(p *Probes, log string, logger *slog.Logger)
}

// An Installer puts a spool in a cache's settings.
type Installer interface {
	// SpoolOwner must own the spool. It is "-" for a cache that does not open the spool as itself.
	SpoolOwner() string
	// Units returns the services that the spool needs, besides its keeper and its shipper.
	Units() []string
	// Install has the cache write to the spool from its next reload. If it fails, the cache's
	// settings are as they were.
	Install(context.Context) error
	// Uninstall undoes that, and leaves settings that need nothing from the package. It is safe in
	// the middle of somebody's reload.
	Uninstall(context.Context) error
	// Reload also has the cache open its own log again. It starts nothing that was stopped.
	Reload(context.Context) error
	// Runs reports whether a process of the cache has Debian's settings, whoever started it.
	Runs() bool
	// Workers identifies the processes that a reload replaces, if old ones can outlive it.
	Workers() []string
	// HasOpened reports whether the running cache has taken up the settings that name the spool.
	HasOpened() (bool, error)
	// Settle follows the reload of a set-up, or of a removal.
	Settle(isSetUp bool) error
	// Confirm ends a set-up. It fails if Witness could not do its work.
	Confirm(context.Context) error
}

// A Mover helps a shipper move from a cache's own log to its spool (setup/move.go).
type Mover interface {
	// IsReloading reports whether the cache that writes a log is in the middle of a reload.
	IsReloading(ctx context.Context, log string) bool
	// BeginsReloadDuring runs some steps, and reports any reload begun meanwhile that IsReloading could miss.
	BeginsReloadDuring(log string, steps func() error) (bool, error)
	// WritesOnly reports whether some process of the cache has a log open, and not the spool. None can
	// unless it keeps its old settings through a reload.
	WritesOnly(log string) bool
	// BeforeCut and AfterCut come on either side of a move's renaming and reload.
	BeforeCut(log string) error
	AfterCut(moved string) error
}

// Defaults has the methods of Cache that not every cache needs.
type Defaults struct{}

func (Defaults) SpoolOwner() string                       { return "-" }
func (Defaults) Units() []string                          { return nil }
func (Defaults) Runs() bool                               { return false }
func (Defaults) Workers() []string                        { return nil }
func (Defaults) Settle(bool) error                        { return nil }
func (Defaults) Confirm(context.Context) error            { return nil }
func (Defaults) IsReloading(context.Context, string) bool { return false }
func (Defaults) WritesOnly(string) bool                   { return false }
func (Defaults) BeforeCut(string) error                   { return nil }
func (Defaults) AfterCut(string) error                    { return nil }

func (Defaults) BeginsReloadDuring(_ string, steps func() error) (bool, error) { return false, steps() }
