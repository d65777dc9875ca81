package store

// The store's part of manifest/texts.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/store/manifest"
)

// Keep replaces the text of a name and any beside it, and returns once that is durable.
func (s *Store) Keep(name, value string) error {
	return s.alone(func(g *group) {
		if old, kept := g.manifest.Texts[name]; !kept || old.Value != value || len(old.Beside) > 0 {
			g.keepNewer(map[string]manifest.Text{name: manifest.Text{Value: value, Version: g.now}.MadeFrom(old)})
		}
	})
}

// Kept returns the text of a name, if there is one.
func (s *Store) Kept(name string) (value string, kept bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	text, kept := s.manifest.Texts[name]
	return text.Value, kept
}

// KeptBeside returns the older texts of a name that the kept one was not made from.
func (s *Store) KeptBeside(name string) []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.Texts[name].Beside
}

// keepNewer logs what some texts add to the store's.
func (g *group) keepNewer(texts map[string]manifest.Text) {
	for name, text := range texts {
		other := g.manifest.Texts[name]
		if other.Covers(text) {
			continue
		}
		if !text.Covers(other) {
			if text.Version < other.Version {
				text, other = other, text
			}
			beside := slices.Concat(text.Beside, []string{other.Value}, other.Beside)
			slices.Sort(beside)
			text = manifest.Text{Value: text.Value, Beside: slices.Compact(beside)}.MadeFrom(other).MadeFrom(text)
		}
		all := manifest.CloneMap(g.manifest.Texts)
		all[name] = text
		g.addEvent(manifest.Event{Texts: all})
	}
}
