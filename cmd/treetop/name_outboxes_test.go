package main

import (
	"os"
	"os/user"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/transport/enrol"
)

func TestAJoinUnderAnotherNameFirstNamesTheOutboxes(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	t.Setenv("PATH", dir)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile("systemctl", nil, 0o700))
	check(os.MkdirAll("outboxes/nginx", 0o700))
	me, err := user.Current()
	check(err)
	service := branchService{user: me.Username, identity: "pki/leeds.pem", settings: "branch.env", outboxes: "outboxes"}
	check(service.nameOutboxes())
	if files, _ := os.ReadDir("outboxes/nginx"); len(files) > 0 {
		t.Errorf("with no identity it wrote %v", files)
	}

	for _, command := range []string{"pki init --dir pki", "pki issue --dir pki leeds"} {
		if code, _, stderr := runAsking(t.Context(), strings.Fields(command)...); code != 0 {
			t.Fatal(stderr)
		}
	}
	err = service.join(t.Context(), enrol.Invitation{Branch: "york"}, []string{unusedAddress(t)}, nil)
	if err == nil || !strings.Contains(err.Error(), "change its name") {
		t.Errorf("the join ended with %v", err)
	}
	if got, _ := os.ReadFile("outboxes/nginx/branch"); string(got) != "leeds 127.0.0.1:7071\n" {
		t.Errorf("the outbox is told %q", got)
	}
}
