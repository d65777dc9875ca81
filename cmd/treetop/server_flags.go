package main

import (
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/textfile"
)

// defaultCoordinator and defaultBranch are where commands look for a node when --server is left out.
const defaultCoordinator, defaultBranch = "http://127.0.0.1:7070", "http://127.0.0.1:7071"

// serverFlags are --server, --token and --ca, which every command that calls a node shares.
type serverFlags struct {
	// patience is no flag. A command may set it, for client.Config.
	patience time.Duration

	servers []string
	token   string
	caFile  string
}

// register adds the flags to cmd, with server as the default of --server.
func (f *serverFlags) register(cmd *cobra.Command, server string) {
	flags := cmd.Flags()
	usage := "the coordinator's `URL`; name several to fail over"
	if server == defaultBranch {
		usage = "the branch's `URL`"
	}
	flags.StringSliceVar(&f.servers, "server", []string{server}, usage)
	flags.StringVar(&f.token, "token", "", "the `token` to show; TREETOP_TOKEN keeps it out of the process list")
	flags.StringVar(&f.caFile, "ca", "", "trust the certificates in this PEM `file` instead of the system's")
}

// config returns the client configuration that the flags describe.
func (f *serverFlags) config() (client.Config, error) {
	config := client.Config{Servers: f.servers, Token: f.token, Patience: f.patience}
	if f.token == "" && len(f.servers) == 1 {
		config.Token = packagedBranch.tokenFor(f.servers[0])
	}
	if f.caFile == "" {
		return config, nil
	}
	pem, err := os.ReadFile(f.caFile)
	if err != nil {
		return config, fmt.Errorf("--ca: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(textfile.Decode(pem)) {
		return config, fmt.Errorf("--ca: %s holds no PEM certificate", f.caFile)
	}
	return config, nil
}

// connect returns a client of the servers that the flags name.
func (f *serverFlags) connect() (*client.Client, error) {
	config, err := f.config()
	if err != nil {
		return nil, err
	}
	c, err := client.New(config)
	if err != nil {
		return nil, usageError{err}
	}
	return c, nil
}
