// Package machine tells what the host has, so that defaults can fit it.
package machine

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// Memory returns the bytes that this process may take: the host's, or its control group's if that is less. It is 0 if unknown.
func Memory() int { return memoryIn(os.DirFS("/")) }

func memoryIn(root fs.FS) int {
	_, total, _ := strings.Cut(text(root, "proc/meminfo"), "MemTotal:")
	least := number(total) << 10
	for line := range strings.Lines(text(root, "proc/self/cgroup")) {
		// Version 2 names no controller.
		folder, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(rest, ":")
		if controller == "memory" {
			folder, files = folder+"/memory", []string{"memory.limit_in_bytes"}
		} else if controller != "" {
			continue
		}
		// The limit of each group above it holds too.
		for below := ""; below != group; below, group = group, path.Dir(group) {
			for _, file := range files {
				if limit := number(text(root, path.Join(folder, group, file))); limit > 0 && (least == 0 || limit < least) {
					least = limit
				}
			}
		}
	}
	return least
}

// FastestKbps returns the rate of the fastest network interface. It is 0 if none tells its rate, as on most virtual machines.
func FastestKbps() int { return fastestIn(os.DirFS("/")) }

func fastestIn(root fs.FS) (kbps int) {
	files, _ := fs.Glob(root, "sys/class/net/*/speed") // the pattern is well formed
	for _, file := range files {
		kbps = max(kbps, 1000*number(text(root, file)))
	}
	return kbps
}

// text returns a file's contents, or "" if it cannot be read.
func text(root fs.FS, name string) string {
	data, _ := fs.ReadFile(root, name)
	return string(data)
}

// number returns the first word of a text, or 0 if that is no number.
func number(text string) int {
	for word := range strings.FieldsSeq(text) {
		n, _ := strconv.Atoi(word)
		return n
	}
	return 0
}
