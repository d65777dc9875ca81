package ship

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOldOutboxBesideANewOneIsDeletedOnlyIfItWasConverted(t *testing.T) {
	dir := t.TempDir()
	// The second start follows a crash before the deletion, and the third a rollback.
	for _, text := range []string{"converted", "converted", "newer"} {
		if err := os.WriteFile(filepath.Join(dir, oldFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		o, err := openOutbox(Config{Dir: dir, Name: "nginx", Log: "access.log", Logger: slog.New(slog.DiscardHandler)})
		if err == nil {
			o.state.TookOver = 1 // a blank outbox is simply converted again
			err = o.save(o.state)
			o.close()
		}
		if (text == "newer") != (err != nil) || err != nil && !strings.Contains(err.Error(), "rollback") {
			t.Errorf("%s: got %v", text, err)
		}
	}
}
