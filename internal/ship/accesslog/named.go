package accesslog

import (
	"errors"
	"fmt"
	"math/bits"
)

// A field that Rules.Fields names must be in the log, so lines wait until one has had it. After
// that a line may lack it, but no other field takes its place.

var errLacksNamed = errors.New("a line lacks a field that --fields names")

// A namedField is a pair of Rules.Fields. Its role is noRole if it gives a detail.
type namedField struct {
	word, name string
	role       role
}

// A namedSet has a bit for each of Parser.named.
type namedSet uint32

func (p *Parser) allNamed() namedSet { return 1<<len(p.named) - 1 }

// namedWhere returns the named fields that pass a test.
func (p *Parser) namedWhere(test func(namedField) bool) (set namedSet) {
	for i, f := range p.named {
		if test(f) {
			set |= 1 << i
		}
	}
	return set
}

// checkNamed takes from p.entry whatever depends on a named field that its line lacks.
func (p *Parser) checkNamed() {
	e := &p.entry
	switch p.line.form {
	case combinedForm, jsonForm, logfmtForm, ltsvForm, haproxyForm:
	default:
		return // its fields have no names
	}
	if e.url == "" && e.key == "" {
		return // a request that was refused has few fields
	}
	p.line.lacks = p.allNamed() &^ p.namedInLine
	for i, f := range p.named {
		if p.line.lacks&(1<<i) == 0 {
			continue
		}
		switch f.role {
		case noRole:
		case sizeRole:
			e.size, e.whyNoSize = optional{}, errLacksNamed
		case cacheRole:
			e.outcome, e.whyNoOutcome = unknown, errLacksNamed
		case hostRole:
			if isPath(e.url) && (p.rules.Host == "" || e.host != "" && !p.isGivenHost(e.host)) {
				e.host, e.whyOtherKey = "", errLacksNamed
			}
		case queryRole, methodRole: // a log may leave out those that are empty or usual
			if !isEmpty(p.labelled.found[f.role].text) {
				e.whyOtherKey = errLacksNamed
			}
		default:
			e.whyOtherKey = errLacksNamed
		}
	}
}

// noteNamed notes the named fields that some lines have had, and those that some have lacked.
func (p *Parser) noteNamed(had, lacked namedSet) {
	p.namedSeen, p.unsettled.lacks = p.namedSeen|had, p.unsettled.lacks|lacked
	if p.namedSeen == p.allNamed() && p.namedSeen != 0 {
		p.setTrait(hasNamed, 1)
	}
}

// unseenNamed returns the named fields that unsettled lines lack, and that no line has had.
func (p *Parser) unseenNamed() namedSet {
	if p.trait(hasNamed) != 0 {
		return 0
	}
	return p.unsettled.lacks &^ p.namedSeen
}

// adviceForUnseen names the first of some fields, and any field of the log that is spelled nearly so.
func (p *Parser) adviceForUnseen(unseen namedSet) error {
	f := p.named[bits.TrailingZeros32(uint32(unseen))]
	name := "NAME"
	for other, m := range p.meanings {
		if other != f.name && m.signs&ofVisitor == 0 && fold(other) == fold(f.name) && (name == "NAME" || other < name) {
			name = other
		}
	}
	return fmt.Errorf("%w: no line has the field %q, which --fields names. Give --fields %s, or --fields %s= if there is none",
		ErrUnclear, f.name, shellWord(f.word+"="+name), f.word)
}
