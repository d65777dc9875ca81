package ship

import "testing"

func TestLookSamplesTheNewestLines(t *testing.T) {
	w := newWorld(t)
	expect := func(files, counted, bad int) {
		t.Helper()
		if s, err := Look(w.config); err != nil || s.Files != files || s.Counted != counted || s.Bad != bad || s.Hostless != (counted > 0) {
			t.Errorf("the sample is %+v, %v", s, err)
		}
	}
	expect(1, 0, 0)
	w.serve("/a", 5000)
	w.rotate(".1")
	expect(2, lookLines, 0)
	w.write("GET /in/another/format\n")
	expect(2, 0, 1)
	w.serveUnlabelled("/a", 3)
	if s, _ := Look(w.config); s.Unclear == nil {
		t.Errorf("the sample of an unclear layout is %+v", s)
	}
	w.useSpool()
	w.serve("/a", 3)
	expect(1, 3, 0)
}
