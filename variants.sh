mkdir -p kv; go build -o kv/gen ./protocol/signature/internal/simdgen
for x in $*; do VARIANT=${x%%-*} WINDOW=${x##*-} kv/gen protocol/signature/internal/simd/kernels_amd64.s; go test -c -o kv/$x.test ./protocol/signature/internal/simd; echo $x $(awk '/^TEXT/{n=$2;f=0} /avx2Part:/{f=1} /^\t[A-Z]/{if(f&&n~/addTerms/)t++} END{print t}' protocol/signature/internal/simd/kernels_amd64.s); done
