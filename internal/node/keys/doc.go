// Package keys stores private keys in files of mode 0600 and evolves consensus keys.
//
// A signer directory holds a node key, which authenticates peer links, and for a validator a
// consensus key, which signs votes. Every KeyStepEpochs epochs the consensus key is replaced by a
// one-way hash of itself, so a stolen key cannot sign for past committees. The next key is never
// stored before the ledger names it: it can be derived again after any crash, and so can the current
// key from an old backup.
package keys
