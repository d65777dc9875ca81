// Package setup gives a packaged cache a spool, and takes it away again.
//
// Every step can be repeated, so a command that was cut short is finished by running it again.
// A cache is reloaded only with settings that it has accepted, and is never restarted.
package setup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/sys/durable"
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
	if err := m.systemctl(ctx, "enable", units...); err != nil {
		return err
	}
	return m.systemctl(ctx, "restart", units...)
}

func (m Machine) stop(ctx context.Context, units ...string) error {
	return errors.Join(m.systemctl(ctx, "disable", units...), m.systemctl(ctx, "stop", units...))
}

func (m Machine) systemctl(ctx context.Context, verb string, units ...string) error {
	_, err := m.run(ctx, append([]string{"systemctl", verb}, units...)...)
	return err
}

func (m Machine) run(ctx context.Context, command ...string) (string, error) {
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

func (m Machine) note(format string, args ...any) {
	if m.Notes != nil {
		fmt.Fprintf(m.Notes, format+"\n", args...)
	}
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// write replaces a file of settings, durably.
func write(path, text string) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, []byte(text), 0o644, renameio.IgnoreUmask()); err != nil {
		return err
	}
	return durable.Sync(dir)
}

// remove deletes a file if it is there, durably.
func remove(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}
