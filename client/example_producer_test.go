package client_test

import (
	"context"
	"log"

	"github.com/fernway/treetop/client"
)

func ExampleProducer() {
	branch, err := client.New(client.Config{Servers: []string{"http://127.0.0.1:7071"}})
	if err != nil {
		log.Fatal(err)
	}
	producer := branch.NewProducer("thumbnailer", 0, "requests", "bytes_saved")
	if err := producer.Add("/img/logo.png", 1, 6144); err != nil {
		log.Fatal(err)
	}
	last, err := producer.Flush(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("batches 1 to %d are on the branch's disk", last)
}
