package main

import (
	"regexp"
	"strings"
)

const (
	// A failure's reasons have at most so many lines, each of at most so many bytes.
	reasonLines, reasonWidth = 12, 400
	// Of a message of several lines, so many are kept.
	messageLines = 4
)

var (
	// message is the start of what a test says through t.Error, t.Fatal or t.Log, or of a crash.
	message = regexp.MustCompile(`^(\S+\.go:\d+: |panic: |fatal error: |WARNING: DATA RACE|signal: )`)
	// filler is a line of a node's log or of Go's own reporting, or an empty one.
	filler = regexp.MustCompile(`^(time=\S+ level=|=== |--- |(FAIL|PASS|exit status \d+|=+)?$)`)
	// ending is the line with which Go reports the end of a test or subtest.
	ending = regexp.MustCompile(`(?m)^ *--- (?:PASS|SKIP): (\S+) `)
	// speaker is the line with which Go says whose output follows.
	speaker = regexp.MustCompile(`^=== \w+ +(\S+)`)
)

// reasons picks from a failed test's output the few lines that say why it failed: the start of
// each message, without those of subtests that passed. Go does not mark which messages are errors.
// The first error and the fatal one tell the most, so a list that is too long loses its middle.
func reasons(output string) []string {
	passed := map[string]bool{}
	for _, m := range ending.FindAllStringSubmatch(output, -1) {
		passed[m[1]] = true
	}
	var lines []string
	var test string
	room := 0
	for line := range strings.Lines(output) {
		line = strings.TrimSpace(line)
		if m := speaker.FindStringSubmatch(line); m != nil {
			test = m[1]
		}
		switch {
		case filler.MatchString(line):
			room = 0
		case message.MatchString(line) && !(passed[test] && strings.Contains(line, ".go:")):
			room = messageLines
		}
		if room > 0 {
			room--
			lines = append(lines, strings.ToValidUTF8(line[:min(len(line), reasonWidth)], ""))
		}
	}
	if len(lines) > reasonLines {
		return append(append(lines[:reasonLines/2], "..."), lines[len(lines)-reasonLines/2+1:]...)
	}
	return lines
}
