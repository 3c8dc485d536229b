# A trace of `goog` or `#9` blames retention

Status: fixed

- **Symptom.** The console answered "retention may have removed it" for an order that it had just shown.
- **Cause.** Symbols and ids were compared as typed, and an empty result had one explanation.
- **Fix.** A search that finds nothing is repeated with the listed symbol that differs only in letter case, and then without `#`. A `ClOrdID` such as `#9`
  therefore still wins. An unknown symbol or session is named as such.
- **Tests.** `finds_an_order_by_a_symbol_in_another_letter_case_or_a_number_sign`.
