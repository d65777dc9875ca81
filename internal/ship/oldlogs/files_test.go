package oldlogs

import "testing"

func TestRotatedNamesAreOfOneLogAndNumberedSitesAreNot(t *testing.T) {
	for name, want := range map[string]string{
		"access.log.12.gz": "access.log", "access.log-20270104": "access.log", "access.1.log": "access.log", "access-2027-01-04.log.zst": "access.log",
		"logs/2027/01/access.log": "logs/access.log", "web-1.log.1": "web-1.log", "web_2.log": "web_2.log", "site3.log": "site3.log",
	} {
		if got := rotationMarks.ReplaceAllString(name, ""); got != want {
			t.Errorf("%s is of the log %s", name, got)
		}
	}
}
