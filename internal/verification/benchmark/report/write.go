package report

import (
	"bufio"
	"embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

// Names of the output files.
const (
	HistoryFile   = "history.csv"
	BalancesFile  = "balances.csv"
	JSONFile      = "report.json"
	HTMLFile      = "report.html"
	TimeFile      = "time.md"
	PlotDirectory = "plots"
)

const writeBufferBytes, idBufferBytes = 1 << 20, 1 << 16

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("").
	Funcs(template.FuncMap{"formatLatency": formatLatency, "join": joinValues[string]}).ParseFS(templateFiles, "*.tmpl"))

// WriteRows writes HistoryFile into directory.
func WriteRows(directory string, h *history.History) error {
	return writeFile(filepath.Join(directory, HistoryFile), func(output *bufio.Writer) error { return writeHistory(output, h) })
}

// WriteFiles writes the other output files into directory.
func WriteFiles(directory string, h *history.History, r *Report) error {
	plots, err := writePlots(filepath.Join(directory, PlotDirectory), r)
	if err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(directory, BalancesFile), func(output *bufio.Writer) error { return writeBalances(output, h) }),
		writeFile(filepath.Join(directory, TimeFile), func(output *bufio.Writer) error { r.WriteTimeTables(output); return nil }),
		writeFile(filepath.Join(directory, HTMLFile), func(output *bufio.Writer) error {
			return templates.ExecuteTemplate(output, "report.html.tmpl", map[string]any{
				"Report":   r,
				"Promises": r.listPromises(),
				"Plots":    plots,
				"Tables": append(
					[]table{buildFaultTable(r), buildStallTable(r), buildWakeTable(r), buildShardTable(r), buildLoadTable(r)},
					r.listTimeTables()...),
			})
		}),
		writeFile(filepath.Join(directory, JSONFile), func(output *bufio.Writer) error {
			encoder := json.NewEncoder(output)
			encoder.SetIndent("", "  ")
			return encoder.Encode(r)
		}),
	)
}

// writePlots writes each plot as an SVG file, and returns them for the HTML report.
func writePlots(directory string, r *Report) (plots []plot, err error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	for _, definition := range plotDefinitions {
		current := definition.buildPlot(r)
		plots = append(plots, current)
		err = errors.Join(err, writeFile(filepath.Join(directory, definition.fileName), func(output *bufio.Writer) error {
			return templates.ExecuteTemplate(output, "plot.svg.tmpl", current)
		}))
	}
	return plots, err
}

func writeFile(path string, writeContent func(*bufio.Writer) error) error {
	return atomicfile.Write(path, 0o644, func(file io.Writer) error {
		output := bufio.NewWriterSize(file, writeBufferBytes)
		return errors.Join(writeContent(output), output.Flush())
	})
}

// writeHistory formats rows itself: no field needs quoting, and a run can have tens of millions.
func writeHistory(output *bufio.Writer, h *history.History) error {
	idReaders := make([]*bufio.Reader, len(h.Loads))
	for index, load := range h.Loads {
		if load.IDsPath != "" {
			file, err := os.Open(load.IDsPath)
			if err != nil {
				return err
			}
			defer file.Close()
			idReaders[index] = bufio.NewReaderSize(file, idBufferBytes)
		}
	}
	var id protocol.Hash
	_, err := output.WriteString("row,sender,recipient,amount,kind,nonce,id,scheduled_us,debited_us,final_us,result\n")
	for index := 0; index < len(h.Rows) && err == nil; index++ {
		row := &h.Rows[index]
		outcome := &h.Outcomes[index]
		line := output.AvailableBuffer()
		for _, value := range [...]uint64{uint64(index), uint64(row.Sender), uint64(row.Recipient), row.Amount} {
			line = append(strconv.AppendUint(line, value, 10), ',')
		}
		line = append(append(line, row.Kind.String()...), ',')
		line = append(strconv.AppendUint(line, h.GetNonce(index), 10), ',')
		if reader := idReaders[h.GetLoad(index).Index]; reader != nil {
			if _, err := io.ReadFull(reader, id[:]); err != nil {
				return fmt.Errorf("read %s: %w", h.GetLoad(index).IDsPath, err)
			}
			line = hex.AppendEncode(line, id[:])
		}
		line = append(line, ',')
		for _, micros := range [...]int64{h.GetScheduledMicros(index), outcome.DebitedMicros, outcome.FinalMicros} {
			if micros != record.Never {
				line = strconv.AppendInt(line, micros, 10)
			}
			line = append(line, ',')
		}
		_, err = output.Write(append(append(line, outcome.Result.String()...), '\n'))
	}
	return err
}

func writeBalances(output *bufio.Writer, h *history.History) error {
	_, err := output.WriteString("account,balance\n")
	for _, read := range h.FinalBalances {
		if read.VerifiedMicros != record.Never && err == nil {
			_, err = fmt.Fprintf(output, "%d,%d\n",
				read.Account, int64(h.Scenario.Network.GetInitialBalance(uint32(read.Account)))+read.BalanceChange)
		}
	}
	return err
}
