package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/fernway/treetop/internal/ship/spool"
)

// A Machine has the package and systemd. The zero Machine is this one.
type Machine struct {
	// Root goes before every path.
	Root string
	// Run, if not nil, runs programs in place of os/exec.
	Run func(ctx context.Context, command ...string) (output string, _ error)
	// Notes, if not nil, is told what a person should know.
	Notes io.Writer
}

// Start starts units anew, and at each boot.
func (m Machine) Start(ctx context.Context, units ...string) error {
	if err := m.Systemctl(ctx, "enable", units...); err != nil {
		return err
	}
	return m.Systemctl(ctx, "restart", units...)
}

// Stop stops units, and keeps them from starting at a boot.
func (m Machine) Stop(ctx context.Context, units ...string) error {
	return errors.Join(m.Systemctl(ctx, "disable", units...), m.Systemctl(ctx, "stop", units...))
}

func (m Machine) Systemctl(ctx context.Context, verb string, units ...string) error {
	_, err := m.Exec(ctx, append([]string{"systemctl", verb}, units...)...)
	return err
}

// Exec runs a program, and returns all that it has printed.
func (m Machine) Exec(ctx context.Context, command ...string) (string, error) {
	if m.Run != nil {
		return m.Run(ctx, command...)
	}
	out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	if err != nil {
		last := strings.TrimSpace(string(out[max(len(out)-1000, 0):]))
		err = fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, last)
	}
	return string(out), err
}

// Note writes a line to Notes.
func (m Machine) Note(format string, args ...any) {
	if m.Notes != nil {
		fmt.Fprintf(m.Notes, format+"\n", args...)
	}
}

// Spool returns the path of a packaged cache's spool.
func (m Machine) Spool(name string) string {
	return m.Root + "/var/spool/treetop/" + name + spool.Suffix
}

// Packaged returns one of the package's files of settings.
func (m Machine) Packaged(name string) (string, error) {
	text, err := os.ReadFile(m.Root + "/usr/share/treetop/spool/" + name + ".conf")
	return string(text), err
}
