package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

type auditEntry struct {
	Event, Who, Request, Body, Why string
	Status                         int
	OmittedBefore                  int `json:"omitted_before"`
}

func readAudit(t *testing.T, path string) (entries []auditEntry) {
	text, err := os.ReadFile(path)
	check(t, err)
	for line := range strings.Lines(string(text)) {
		var entry auditEntry
		check(t, json.Unmarshal([]byte(line), &entry))
		entries = append(entries, entry)
	}
	return entries
}

func TestTheAuditLogHasRefusalsQuestionsAndActs(t *testing.T) {
	t.Parallel()
	tier.Slow(t)
	dir := t.TempDir()
	config := Config{Addr: "127.0.0.1:0", Tokens: filepath.Join(dir, "tokens"), AuditLog: filepath.Join(dir, "audit")}
	secrets := map[string]string{"stranger": "treetop_guess"}
	for _, token := range []Token{
		{Name: "maria", Rights: []Right{Ask, Admin}, Expires: time.Now().Add(time.Hour)},
		{Name: "cache", Rights: []Right{Ingest}},
		{Name: "leaver", Rights: []Right{Ask}, Expires: time.Now().Add(-time.Second)},
	} {
		secret, err := AddToken(config.Tokens, token)
		check(t, err)
		secrets[token.Name] = secret
	}
	s, err := Listen(config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	check(t, err)
	for pattern, right := range map[string]Right{"/ask": Ask, "/ingest": Ingest, "/admin": Admin, "GET /metrics/standing": Ask} {
		s.Handle(pattern, right, func(w http.ResponseWriter, r *http.Request) error {
			_, err := io.Copy(w, r.Body)
			return err
		})
	}
	go s.Run(t.Context())
	send := func(who, path, body string, want int) {
		t.Helper()
		request, err := http.NewRequest("GET", s.URL()+path, strings.NewReader(body))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+secrets[who])
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		defer reply.Body.Close()
		echo, _ := io.ReadAll(reply.Body)
		if reply.StatusCode != want || want == 200 && !strings.HasPrefix(string(echo), body) {
			t.Fatalf("%s at %s: got %d %s", who, path, reply.StatusCode, echo)
		}
	}
	send("maria", "/ask?k=5", "", 200)
	send("maria", "/admin", "a\nreason", 200)
	send("maria", "/metrics", "", 200)
	send("maria", "/metrics/standing", "", 200)
	send("cache", "/ingest", "", 200)
	send("cache", "/ask", "", 403)
	send("leaver", "/ask", "", 401)
	var got []string
	entries := readAudit(t, config.AuditLog)
	for _, e := range entries {
		got = append(got, fmt.Sprintf("%s|%s|%s|%s|%d", e.Event, e.Who, e.Request, e.Body, e.Status))
	}
	want := []string{"question|maria|GET /ask?k=5||200", "act|maria|GET /admin|a\nreason|0", "outcome|maria|GET /admin||200", "refusal|cache|GET /ask||403", "refusal||GET /ask||0"}
	if !slices.Equal(got, want) || !strings.Contains(entries[4].Why, `"leaver" expired`) {
		t.Errorf("got %+v\nwant %q", entries, want)
	}

	// The log follows a rotation, and counts the refusals of a flood instead of listing them.
	check(t, os.Rename(config.AuditLog, config.AuditLog+".1"))
	sent := 0
	for ; sent < 3*strangersAtOnce; sent++ {
		send("stranger", "/ask", "", 401)
	}
	eventually(t, "every refusal is counted, and most are not listed", func() bool {
		send("stranger", "/ask", "", 401)
		sent++
		entries, counted := readAudit(t, config.AuditLog), 0
		for _, entry := range entries {
			counted += 1 + entry.OmittedBefore
		}
		return counted == sent && len(entries) < sent/2
	})
	for _, path := range []string{config.Tokens, config.AuditLog, config.AuditLog + ".1"} {
		info, err := os.Stat(path)
		check(t, err)
		text, _ := os.ReadFile(path)
		if info.Mode() != 0o600 || strings.Contains(string(text), "treetop_") {
			t.Errorf("%s has mode %v, and holds:\n%s", path, info.Mode(), text)
		}
	}
}
