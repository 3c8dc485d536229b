# Reading CSV as people save it

## Problem

Instruments, firms, logins and ten-million-row scripts come from spreadsheets and other programs.
A misread tick size is worse than a refusal, and no error may print a secret.

## Decisions

- **The header decides the delimiter.** The reader knows the column names, so it takes the first row
  that has them all under one of four delimiters. That also skips titles, without any statistics.
- **`csv_core`, not `csv::Reader`.** Errors need the line on which a row starts, whatever empty lines
  and line endings precede it. A quote that is never closed must be an error, because it would
  swallow the remaining rows, and a row needs a size limit.
- **`1,250` and `1.250` are refused**, with both readings in the message. The exception is a price
  with a point in a comma-separated file.
- **Secrets are hidden in one place.** Leaving the secret column out of messages is not enough: with
  swapped columns the secret is quoted as a bad session. The error constructor hides every run of 24
  or more hexadecimal digits.

## Found by testing

178 automatically rewritten variants of three sample files exposed two faults. A spreadsheet's total
row was listed as an instrument named `Total`. All scientific notation was refused, although it is
exact for a tick size; it is now refused only from 10^11, where spreadsheets drop digits.

`lotus check` takes 0.09 s with 60,000 logins, in a development build.

A second pass, of 261 variants, added scripts, the cluster file and a secret file. Its only silent
difference was a script with both `ACME` and `acme`, which made two books. Case matters in real symbols, so
that is a warning and not a refusal.

Escaping the start of an exported value is not enough. Where the list separator is `;`, a spreadsheet splits a
comma-separated row at each semicolon, so the ClOrdID `a;=1+1` would start a cell with a formula. The
escape now applies after every semicolon too. This follows from the CSV rules; no spreadsheet was run.
