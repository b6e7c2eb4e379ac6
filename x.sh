# x.sh BIN OUT scenario:variant[:flags]...
bin=$1; out=$2; shift 2; mkdir -p $out
for a in "$@"; do IFS=: read s v f <<< "$a"; d=$out/$s-$v-$RANDOM
XV=$v $bin run scenarios/slow-$s.toml --output $d $f > $d.txt 2>&1 & p=$!
while kill -0 $p && ! grep -q "elapsed=20s\|drained" $d.txt; do sleep 0.3; done; kill -INT $p; wait $p
python3 x.py $d; done
