package httpserver

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// The offsets of a TCP socket's filter count from the TCP header, and those from ipHeaderOffset (SKF_NET_OFF) from the IP header.
	tcpFlagsOffset   = 13
	ipHeaderOffset   = 1<<32 - 0x100000
	ipv4SourceOffset = ipHeaderOffset + 12
	ipv6SourceOffset = ipHeaderOffset + 8
	flagSYN, flagACK = 0x02, 0x10
	// ipv4Marker is the low word of the key of an IPv4 source. That of an IPv6 /48 has 16 bits.
	ipv4Marker = 1 << 16
)

// buildSYNFilter returns the program of synFilter.setPassShares for the networks of fairshare.NewSource.
func buildSYNFilter(shares map[netip.Prefix]float64) []bpf.Instruction {
	pass, drop := bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: tcpFlagsOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: flagSYN | flagACK},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: flagSYN, SkipTrue: 1},
		pass,
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.StoreScratch{Src: bpf.RegA},
		// A gets the high word of the source's key, and X the low word.
		bpf.LoadAbsolute{Off: ipHeaderOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 4, SkipFalse: 3},
		bpf.LoadConstant{Dst: bpf.RegX, Val: ipv4Marker},
		bpf.LoadAbsolute{Off: ipv4SourceOffset, Size: 4},
		bpf.Jump{Skip: 3},
		bpf.LoadAbsolute{Off: ipv6SourceOffset + 4, Size: 2},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: ipv6SourceOffset, Size: 4},
		bpf.StoreScratch{Src: bpf.RegA, N: 1},
	}
	for network, share := range shares {
		address, lowWord := network.Addr().AsSlice(), uint32(ipv4Marker)
		if network.Addr().Is6() {
			lowWord = uint32(binary.BigEndian.Uint16(address[4:]))
		}
		program = append(program,
			bpf.LoadScratch{Dst: bpf.RegA, N: 1},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: binary.BigEndian.Uint32(address), SkipFalse: 6},
			bpf.TXA{},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: lowWord, SkipFalse: 4},
			bpf.LoadScratch{Dst: bpf.RegA},
			bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(share * math.MaxUint32), SkipFalse: 1},
			pass, drop)
	}
	return append(program, pass)
}

func (m *mergedListener) setPassShares(shares map[netip.Prefix]float64) error {
	assembled, err := bpf.Assemble(buildSYNFilter(shares))
	if err != nil {
		return err
	}
	instructions := make([]unix.SockFilter, len(assembled))
	for index, raw := range assembled {
		instructions[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	for _, listener := range m.listeners {
		socket, err := listener.(*net.TCPListener).SyscallConn()
		if err != nil {
			return err
		}
		var optionErr error
		err = socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
		})
		if err = errors.Join(err, optionErr); err != nil {
			return err
		}
	}
	return nil
}
