# UI1 to UI8: the console omitted rows and misreported outcomes

**Found by** an independent model-run test of the console.

| ID | how it showed | cause | fix |
| --- | --- | --- | --- |
| UI1 | A plot had 5,995 points under "15,000 rows". | The canvas skips values that are not finite. | The plot counts the rows that it omits. |
| UI2 | Tick labels lost their sign or first digit, and a flat distribution had spikes. | A fixed margin; 60 bins over any range. | The margin fits the labels. A bin spans a whole number of the smallest gaps between values. |
| UI3 | After Alice's token was revoked, Bob saw her rows and query. | Only signing out cleared the page. | The tab remembers its last user, and starts empty for another. |
| UI4 | "Cancelled." or "The query failed." for a `CREATE` or `DROP` that took effect. | Every error counted as a refusal. | Without a status below 500, the outcome of these and of a submission is reported as unknown, and the schema is loaded again. |
| UI5 | A held Enter key started 7 runs or 9 jobs. | Repeated key events were handled. | They are ignored. |
| UI6 | 1,000 columns froze the tab for 14 to 30 s. | All values became text, and 500,000 cells were laid out. | Values are decoded on demand, and rows are added in blocks of 25,000 cells while scrolling. |
| UI7 | A slow preview replaced a newer result. | The last response won. | The last request owns the panel. |
| UI8 | A reload switched to the current release; a failed anonymous download showed nothing. | The choice was not stored; a link reports no error. | The tab stores the choice, even after its release is dropped. A request precedes the link. |

With 20,000 rows of 1,000 DOUBLE columns, the longest task in Chromium took 1.0 s on a shared machine.

**Cost.** An anonymous download starts twice, and the first is cancelled after its headers.

**Test.** `ConsoleTest`, in Chromium.
