// Package jsbridge passes promises and byte arrays between Go and its JavaScript host. It is empty on other systems.
package jsbridge
