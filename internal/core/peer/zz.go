package peer
import ("os";"fmt";"time";"sync";"strings")
func Has(s string) bool { return strings.Contains(X, s) }
var NoBG = Has("N")
var NeededAt time.Time
var X = os.Getenv("XV")
var mu sync.Mutex
var buf []byte
var last time.Time
func T(f string, a ...any) { mu.Lock(); defer mu.Unlock(); n := time.Now(); buf = fmt.Appendf(buf, "T %.3f ", float64(n.UnixMilli()%1000000)/1000); buf = fmt.Appendf(buf, f, a...); buf = append(buf, '\n'); if n.Sub(last) > time.Second { os.Stderr.Write(buf); buf = buf[:0]; last = n } }
