// Command nalora runs validators, gateways and local networks, and is the wallet and operator client.
package main

import (
	"os"

	"github.com/nalora/nalora/internal/cli"
)

func main() { os.Exit(cli.Execute(cli.NewRootCommand())) }
