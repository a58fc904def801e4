"""Writes minimal PDF files."""


def write_pdf(path, pages):
    """Each page is a list of (x, y, text), in points. The text is ASCII, and is set in 12 pt Times."""
    children = " ".join(f"{4 + 2 * index} 0 R" for index in range(len(pages)))
    objects = [
        "<</Type/Catalog/Pages 2 0 R>>",
        f"<</Type/Pages/Count {len(pages)}/Kids[{children}]/MediaBox[0 0 612 792]>>",
        "<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>",
    ]
    for page in pages:
        stream = "".join(f"BT/F 12 Tf {x} {y} Td<{text.encode().hex()}>Tj ET\n" for x, y, text in page)
        objects.append(f"<</Type/Page/Parent 2 0 R/Resources 3 0 R/Contents {len(objects) + 2} 0 R>>")
        objects.append(f"<</Length {len(stream)}>>stream\n{stream}endstream")
    size = len(objects) + 1
    body, references = "%PDF-1.4\n", f"xref\n0 {size}\n0000000000 65535 f \n"
    for number, content in enumerate(objects, 1):
        references += f"{len(body):010} 00000 n \n"
        body += f"{number} 0 obj\n{content}\nendobj\n"
    path.write_text(f"{body}{references}trailer<</Size {size}/Root 1 0 R>>\nstartxref\n{len(body)}\n%%EOF\n")
