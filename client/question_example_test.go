package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/fernway/treetop/client"
)

func ExampleClient_Top() {
	c, err := client.New(client.Config{
		Servers: []string{"https://a.example:7070", "https://b.example:7070"},
		Token:   os.Getenv("TREETOP_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	answer, err := c.Top(context.Background(), client.Question{
		By: "bytes_saved", K: 10, Prefix: "/video/",
		Since: time.Now().Add(-3 * time.Hour).Truncate(time.Hour),
	})
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		log.Fatalf("refused: %s", problem.Detail)
	} else if err != nil {
		log.Fatal(err)
	}
	for _, item := range answer.Items {
		// Outsiders choose the keys: quote them.
		if answer.Status == client.Exact {
			fmt.Printf("%q saved %d bytes\n", item.Key, *item.Total)
		} else {
			fmt.Printf("%q saved at least %d bytes\n", item.Key, item.Lower)
		}
	}
	for _, missing := range answer.Missing {
		fmt.Printf("without %s, which is %s\n", missing.Branch, missing.Reason)
	}
}

func ExampleClient_Item() {
	c, err := client.New(client.Config{Servers: []string{"http://127.0.0.1:7070"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	item, err := c.Item(context.Background(), "/video/fall.mp4", client.Question{Where: []string{"region=r07"}})
	if err != nil {
		log.Fatal(err)
	}
	for _, holder := range item.Holders {
		fmt.Println(holder.Branch, holder.Values["requests"])
	}
}
