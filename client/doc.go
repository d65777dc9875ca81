// Package client is the Go client of Treetop: it sends updates to a branch and
// asks questions of a coordinator. Its types are the JSON of the HTTP interface.
package client
