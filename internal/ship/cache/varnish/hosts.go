package varnish

import (
	"log/slog"
	"path/filepath"
	"strings"
)

// varnishncsa's own format joins the Host header to the target, so "shop/img" and "/b" leave the same
// line as "shop" and "/img/b". The ring has them apart, and has each request before any log does.

// An oddHostFinder finds the requests whose joined URL would be parted in the wrong place.
type oddHostFinder struct {
	// Name returns varnishd's -n, or "" for the default.
	Name func() string

	cursor *cursor
}

// oddHostFormat is what accesslog.Parser.OddHosts takes.
var oddHostFormat = []string{"-c", "-F", `%{%s}t %s "%r" "%{VSL:ReqHeader:Host}x"`}

// Next returns a line for each that has ended since the last call, and that the ring still has.
func (o *oddHostFinder) Next() (lines []byte, err error) {
	if o.cursor != nil {
		r := o.cursor.ring
		ended := r.deleted()
		lines, err = o.read()
		if !ended {
			return lines, err
		}
		o.cursor = nil
		_ = r.close() // it fails only for memory that is not mapped
	}
	r, err := openRing(Config{Name: o.Name()}.workdir())
	if r == nil {
		return lines, err
	}
	o.cursor = newCursor(r, 0)
	more, err := o.read()
	return append(lines, more...), err
}

func (o *oddHostFinder) read() ([]byte, error) {
	r := o.cursor.ring
	var odd []byte
	for {
		_, records, err := o.cursor.next()
		if err != nil {
			return nil, err
		} else if records == nil {
			return r.format(odd, oddHostFormat)
		}
		records = o.cursor.last
		target := r.text(records, r.tagURL, "")
		if target != "" && (target[0] != '/' || strings.Contains(r.text(records, r.tagHeader, "host:"), "/")) {
			odd = append(odd, records...)
		}
	}
}

// OddHosts returns accesslog.Parser.OddHosts for a log. It reads the ring of the varnishncsa that
// writes the log, or else the default one.
func OddHosts(log string, logger *slog.Logger) func() []byte {
	log, _ = filepath.Abs(log) // the follower reports such a failure
	hosts := oddHostFinder{Name: func() string { return workdirOfLoggers(varnishLoggers(log)) }}
	warned := false
	return func() []byte {
		lines, err := hosts.Next()
		if err != nil && !warned {
			logger.Warn("cannot read Varnish's memory, so an odd Host header can pass for a path: join the group varnish, or use a spool", "error", err)
		}
		warned = err != nil
		return lines
	}
}
