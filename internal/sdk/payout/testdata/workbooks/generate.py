"""Writes the sample workbooks into the current directory. It requires openpyxl, XlsxWriter and LibreOffice's soffice."""

import datetime
import os
import subprocess
import tempfile

import openpyxl
import xlsxwriter

RECIPIENT = "nal1qqqeq8rhttdttn224yfcvp0akuamtlt30jmse9s67z"
HEADER = ["Name", "Wallet address", "Gross", "Net amount (EUR)", "Payment Ref"]
AMOUNT_FORMAT = "#,##0.00\\ [$€-407]"
FIRST_LINE = 4
# Name, gross amount, reference and its number format. The net amount is a third of the gross amount.
ROWS: list[tuple[str, float, object, str]] = [
    ("Anna", 7351.5, "Gehalt März", "General"),
    ("Li", 100, 42, "00000"),
    ("Omar", 3702, datetime.date(2027, 5, 31), "yyyy-mm-dd"),
]


def write_with_openpyxl(path: str, has_formulas: bool) -> None:
    workbook = openpyxl.Workbook()
    sheet = workbook.active
    for cells in (["Payroll May 2027"], [], HEADER):
        sheet.append(cells)
    sheet.merge_cells("A1:E1")
    for line, (name, gross, reference, reference_format) in enumerate(ROWS, FIRST_LINE):
        sheet.append([name, RECIPIENT, gross, f"=C{line}/3" if has_formulas else gross / 3, reference])
        sheet[f"D{line}"].number_format = AMOUNT_FORMAT
        sheet[f"E{line}"].number_format = reference_format
    sheet.append(["Total", None, "=SUM(C4:C6)", "=SUM(D4:D6)"])
    sheet["D7"].number_format = AMOUNT_FORMAT
    sheet.auto_filter.ref = "A3:E6"
    workbook.create_sheet("Notes").append(["Approved", 2027])
    workbook.save(path)


def write_with_xlsxwriter(path: str, has_formulas: bool, result_factor: float = 0) -> None:
    """Each formula stores its result times result_factor. 0 is what XlsxWriter stores by default."""
    with xlsxwriter.Workbook(path) as workbook:
        sheet, amount_format = workbook.add_worksheet(), workbook.add_format({"num_format": AMOUNT_FORMAT})
        sheet.merge_range("A1:E1", "Payroll May 2027", workbook.add_format({"bold": True}))
        sheet.write_row("A3", HEADER)
        for line, (name, gross, reference, reference_format) in enumerate(ROWS, FIRST_LINE):
            sheet.write_row(f"A{line}", [name, RECIPIENT, gross])
            if has_formulas:
                sheet.write_formula(f"D{line}", f"=C{line}/3", amount_format, result_factor * gross / 3)
            else:
                sheet.write(f"D{line}", gross / 3, amount_format)
            sheet.write(f"E{line}", reference, workbook.add_format({"num_format": reference_format}))
        sheet.write_row("A7", ["Total", None, "=SUM(C4:C6)", "=SUM(D4:D6)"], amount_format)
        workbook.add_worksheet("Notes").write_row("A1", ["Approved", 2027])


write_with_openpyxl("openpyxl-values.xlsx", has_formulas=False)
write_with_openpyxl("openpyxl-formulas.xlsx", has_formulas=True)
write_with_xlsxwriter("xlsxwriter-values.xlsx", has_formulas=False)
write_with_xlsxwriter("xlsxwriter-formulas.xlsx", has_formulas=True)
write_with_xlsxwriter("xlsxwriter-results.xlsx", has_formulas=True, result_factor=1)
write_with_xlsxwriter("xlsxwriter-wrong-results.xlsx", has_formulas=True, result_factor=2)
with tempfile.TemporaryDirectory() as directory:
    source_path = os.path.join(directory, "libreoffice-formulas.xlsx")
    write_with_openpyxl(source_path, has_formulas=True)
    subprocess.run(["soffice", "--headless", "--convert-to", "xlsx", source_path], check=True)
