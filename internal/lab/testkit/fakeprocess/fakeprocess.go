// Package fakeprocess starts processes that look like a cache's in /proc.
package fakeprocess

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

// Start starts a process with a program's name and command, which waits for input until the test ends.
func Start(t *testing.T, program, title string, args ...string) *os.Process {
	link := t.TempDir() + "/" + program
	process := exec.Command(link, append([]string{"-c", "echo; read line"}, args...)...)
	process.Args[0] = title
	input, inErr := process.StdinPipe()
	output, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr, os.Symlink("/bin/sh", link), process.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { input.Close(); _ = process.Process.Kill(); _ = process.Wait() })
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	return process.Process
}
