# Bug 1052: a frame beside a PDF's paragraph entered its sentence

## Found by

An independent tester (a model).

## How it showed

"the premises of the Customer" was stored as "the premises of the Key date Customer".

## Cause

A frame with one line is drawn after the paragraph, and lies within its width, like a form's value at the end of a line.

## Fix

Text after a line is a frame if the gap is over 1.5 times its height, and too narrow for the next line's first word. Any other value between two lines may still be a frame, so its
sentence is also stored without it.

A second reading for each value at a line's edge repeated headings after bullets, and changed 14 of 1,504 PDFs. So it needs a complete sentence that the value interrupts.

## Cost

4 of 1,504 public PDFs changed. A form's value that is centered in a blank at the end of a line may count as a frame, and then follows the page's text, as in 0.3.0.

## Tests

`test_sentence_that_wraps_around_a_frame_is_found`.
