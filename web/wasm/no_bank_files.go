//go:build js && wasm && nobankfiles

package main

import "github.com/nalora/nalora/internal/sdk/appwallet"

func addBankFileMethods(map[string]any, *appwallet.Wallet) {}
