# A path's date took Spark's older calendar

**Found by** a model that tested the unchanged programs.

**How it showed.** A `day=...` folder with files of Spark 2 and Spark 3 was refused, since the column had two calendars. With only Spark 2's files, no filter could name the day.

**Cause.** The copy that gains a path's column kept the writer's version, by which readers choose the calendar of every date in a file.

**Fix.** The copy says that its days are Gregorian, unless some imported file has days of its own in the older calendar, or the table already has the column in it. A file has one calendar for all its dates, so those cases stay as they were.

That first fix refused a later import once the folder's files had gained dates of their own, which the sixth release took. But the calendars agree from 1582-10-15 for dates, and from 1900 for timestamps. So the import now reads such a file's days, and makes its copy Gregorian too if none is earlier.

**Cost.** Those columns are read once more. A later file with an earlier day is refused, and the message says to use a new table.

**Test.** `test_a_paths_date_does_not_take_sparks_older_calendar`, `test_a_later_file_is_taken_if_both_calendars_agree_on_its_days`, and `test_a_paths_date_keeps_the_calendar_that_another_files_own_days_need`.
