# A day that an operator opens takes the next business date

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** a venue that was created and opened on Saturday traded under Monday's date, and its day orders were still live on Monday. So did a day that had
  opened early and then lost its hours. Removing a holiday on which an operator had opened expired the day orders in mid-session.
- **Cause:** an opening inserted an extra day only if the day had never opened, but a new venue's day 1 has. A change treated only undated days as an operator's.
- **Fix:** every opening of a closed market checks the date. A day that loses its hours ends or becomes an extra day, and an open extra day takes new hours in progress.
- **Test:** `inserts_an_extra_day_when_a_new_venue_opens_on_a_holiday` and the two tests after it in `lotus-days`.
