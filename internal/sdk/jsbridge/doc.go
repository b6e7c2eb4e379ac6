// Package jsbridge passes promises, byte arrays and JSON between Go and its JavaScript host. It is empty on other systems.
package jsbridge
