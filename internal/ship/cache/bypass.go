package cache

import (
	"fmt"
	"strings"
)

// A Bypass is a block of nginx's settings, or a line of Squid's, whose requests do not all reach a log.
// It is advice for a person. No count depends on it.
type Bypass struct {
	// Block is "server", "location" or "if", and Name what tells it from others. Squid's
	// line is all in Name.
	Block, Name string
	File        string
	Line        int
	// Fetches says that the block passes requests on, so that they may be cached.
	Fetches bool
}

func (b Bypass) String() string {
	if b.Block == "" {
		return fmt.Sprintf("the line %q at %s:%d", b.Name, b.File, b.Line)
	}
	return fmt.Sprintf("the block %q at %s:%d", strings.TrimSpace(b.Block+" "+b.Name), b.File, b.Line)
}
