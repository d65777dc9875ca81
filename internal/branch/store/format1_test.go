package store

import "testing"

// These folders are of the first release, and of the last of format 1. Each had 20-h requests in the hour h.
func TestEverySixthBaselineOfFormat1IsReadAsItWasWritten(t *testing.T) {
	for _, name := range []string{"increases", "whole"} {
		m := newMachine(t)
		m.opts.FS = newDisk(readImage("testdata/format1-" + name))
		m.Store(at(10))
		m.reboot(0)
		for n := range int64(2) {
			for h := range int64(8) {
				m.want(h, h+1, uint64(20-h))
			}
			m.want(8, 0, uint64(12+n))
			m.add(11+n, 1)
			settle(m.s)
			m.restart()
		}
	}
}
