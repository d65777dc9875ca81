package demo

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// Each kind of device has a few addresses in a shop, and one agent.
var devices = map[string]struct {
	first, count uint64
	agent        string
}{
	"shop.example":  {21, 6, "Till/9.1"},
	"media.example": {41, 3, "ShopScreen/4.0"},
	"staff.example": {101, 12, "Mozilla/5.0 (Tablet)"},
}

var types = map[string]string{
	".ts": "video/mp2t", ".js": "text/javascript", ".html": "text/html", ".pdf": "application/pdf", ".webp": "image/webp",
	".bin": "application/octet-stream", "": "text/html",
}

// CountPersonal has a fleet count clients and agents, for as long as the demo's past, and waits until the shops know.
func CountPersonal(ctx context.Context, coordinator *client.Client, shops []Shop) error {
	settings, err := coordinator.Settings(ctx)
	if err != nil {
		return err
	}
	settings.PersonalSeconds = (pastHours + 2) * 3600
	if _, err := coordinator.SetSettings(ctx, *settings); err != nil {
		return err
	}
	for len(shops) > 0 {
		told, err := shops[0].Branch.Namesakes(ctx, producer)
		if err != nil {
			return err
		} else if told.PersonalSeconds > 0 {
			shops = shops[1:]
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// addOthers counts an object's traffic in the other key spaces, with keys such as a shipper makes.
func (s *Shop) addOthers(batch *client.Batch, key string, c counts) error {
	file, _, _ := strings.Cut(key, "?")
	host, _, _ := strings.Cut(file, "/")
	device := devices[host]
	address, status, origin := fmt.Sprint("10.1.0.", device.first+hash(s.Name+file)%device.count), "200/"+host+"/", "192.0.2.10/200/"+host+"/"
	if key == TroubledKey {
		address, status, origin = TroubledTill, "502/"+file, "192.0.2.14/502/"+file
	} else if c[4] > 0 {
		status, origin = "404/"+file, "192.0.2.10/404/"+host+"/"
	}
	fetched := counts{c[2], 0, c[2], c[3], c[4], c[5]}
	return errors.Join(
		batch.AddOf(client.OfStatus, status, c[:]...),
		batch.AddOf(client.OfType, types[path.Ext(file)], c[:]...),
		batch.AddOf(client.OfOrigin, origin, fetched[:]...),
		batch.AddOf(client.OfClient, address+"/"+host+"/", c[:]...),
		batch.AddOf(client.OfAgent, device.agent, c[:]...),
	)
}
