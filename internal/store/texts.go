package store

// Texts. Answers rest on more than counts: on which shippers the branch waits for, and on the fleet's settings.
// The store keeps such texts without reading them, so that they are checksummed, verified and backed up as the counts are.
// The note has them too, which gives a restored or emptied folder the newest.

// A Text is what the store keeps under one name.
type Text struct {
	Value string `json:"value"`
	// Version rises with each change. It is at least the time of that, so a note from a former machine loses.
	Version int64 `json:"version"`
}

// Keep replaces the text of a name, and returns once that is durable.
func (s *Store) Keep(name, value string) error {
	return s.alone(func(g *group) {
		if old, kept := g.manifest.Texts[name]; !kept || old.Value != value {
			g.keepNewer(map[string]Text{name: {value, max(old.Version+1, g.now)}})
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

// keepNewer logs those of some texts that are newer than the store's.
func (g *group) keepNewer(texts map[string]Text) {
	for name, text := range texts {
		if text.Version > g.manifest.Texts[name].Version {
			all := cloneMap(g.manifest.Texts)
			all[name] = text
			g.addEvent(event{Texts: all})
		}
	}
}
