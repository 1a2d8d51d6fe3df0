// Keyferry runs, moves and queries a key transparency directory.
package main

import (
	"os"

	"keyferry.example/keyferry/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
