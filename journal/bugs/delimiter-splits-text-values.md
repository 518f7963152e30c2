# A text table was split at a character inside its values

**Found by** an independent model-run test of the clients and readers. No case gave an error. The first three were regressions that no release had.

| symptom | cause | fix |
| --- | --- | --- |
| `# Bright stars / # name,hd_id / Vega,HD 172167` had the columns `Bright` and `stars`. | White space won if a comment had a word for each field and the designations' numbers formed a typed column. | It loses to another delimiter that matches as many rows and has names in the same or a later comment, or, for a tab, in any comment. |
| `host type / Vega SB,Var / Rigel SB,Em` had the columns `Vega SB` and `Var`. | The ambiguity between one and two columns ranked white space below the comma, which skipped the header as a title. | The ambiguity is reported, unless the later line has a sign of a header. |
| A tab-delimited `.csv` file of only text under a title padded with tabs had one column. | The tab was searched in the trimmed title. | It is searched in the whole line. |
| A title with a word for each column of a TSV file became its header. | The title counted as a matching row only for white space. | Open as INPUT18. Preferring the later line was undone, because a second test showed that it misread `time flux / s⇥Jy / 1⇥2.5`, a header above units. |

**Cost.** The second table needs quoted names, as it does without the commas.

In about 58,800 generated files, many of them ambiguous, 31 get a wrong header, 75 are refused and 30 load as one column where 202bcee did better.
Those that were examined were mostly tables of only text under a title, two columns of words, and space-delimited `.csv` files with `;` or `|` in their values.

**Not changed.** In a `.csv` file, `Targets / 1;10.5;20.5` is one column: the same bytes are a column of lists.

**Tests.** `CsvFormatTest.selectsTheDelimiterOfTheHeader`, and the case with `SB,Var`.
