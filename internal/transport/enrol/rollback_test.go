package enrol_test

import (
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func (n *node) stop() {
	n.bed.check(n.process.Process.Signal(syscall.SIGTERM))
	n.bed.check(n.process.Wait())
}

// These are the steps of "Going back" in docs/guide/operating.md.
func TestAFleetGoesBackAndIsUpgradedAgain(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"4b159d91/etcd", "4b159d91/fleet.db", "e805e1da/etcd", "e805e1da/fleet.db"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			release, store, _ := strings.Cut(from, "/")
			older, newer := launchtest.BinaryAt(t, release), launchtest.Binary(t)
			b := newBedOf(t, older, time.Hour, "leeds")
			if store == "fleet.db" {
				for _, hq := range b.hq {
					hq.stop()
				}
				b.copy("lone.pem", "pki/coordinator.pem")
				b.hq = []*node{b.coordinator("lone", "")}
				b.api = []*client.Client{must(client.New(client.Config{Servers: []string{"http://" + b.hq[0].addr}}))}
				t.Cleanup(b.api[0].Close)
				b.hq[0].awaitLog("is ready")
			}
			b.join("leeds")
			branch, log := b.branch("leeds"), must(os.Create(b.path("access.log")))
			defer log.Close()
			shipper := &node{bed: b, name: "ship", line: "ship --data ship --server http://" + branch.addr + " access.log"}
			shipper.start()
			t.Cleanup(func() {
				shipper.kill()
				if t.Failed() {
					t.Log(b.read("ship.log"))
				}
			})

			want := map[string]uint64{}
			logRequests := func(key string) {
				want[key] = 10
				line := fmt.Sprintf("192.0.2.1 - - [%s] \"GET %s HTTP/1.1\" 200 100 \"-\" \"-\" HIT\n", time.Now().Format("02/Jan/2006:15:04:05 -0700"), key)
				must(log.WriteString(strings.Repeat(line, 10)))
			}
			serve := func(key string) {
				t.Helper()
				logRequests(key)
				for _, api := range b.api {
					b.eventually(func() error {
						answer, err := api.Top(t.Context(), client.Question{By: "requests"})
						if err != nil {
							return err
						}
						got := map[string]uint64{}
						for _, item := range answer.Items {
							got[item.Key] = uint64(item.Lower)
						}
						if answer.Status != client.Exact || !maps.Equal(got, want) {
							return fmt.Errorf("after %s, got %s %v without %+v", key, answer.Status, got, answer.Missing)
						}
						return nil
					})
				}
			}
			restartCoordinators := func() {
				for _, hq := range b.hq {
					hq.stop()
					hq.start()
				}
			}
			restartShop := func(meanwhile func()) {
				shipper.stop()
				branch.stop()
				meanwhile()
				branch.start()
				shipper.start()
			}

			serve("/before")
			b.run("backup --server http://" + branch.addr + " leeds.tar")
			b.binary = newer
			restartCoordinators()
			restartShop(func() {})
			serve("/upgraded")
			b.run("settings --server http://" + b.hq[0].addr + " drop-param=token")

			b.binary = older
			restartShop(func() {
				b.check(os.Rename(b.path("leeds"), b.path("leeds.newer")))
				b.run("restore leeds.tar --data leeds")
				b.copy("leeds/fleet-settings", "leeds.newer/fleet-settings")
				b.copy("leeds/feeds", "leeds.newer/feeds")
			})
			// The two releases do not talk, so these count only once the coordinators are back too.
			logRequests("/shop-is-back")
			branch.awaitLog("upgrade the branch")
			restartCoordinators()
			serve("/all-are-back")

			b.binary = newer
			restartCoordinators()
			restartShop(func() {})
			serve("/upgraded-again")
			if got := must(b.api[0].Settings(t.Context())); len(got.DropParams) != 1 {
				t.Errorf("the settings are %+v", got)
			}
		})
	}
}
