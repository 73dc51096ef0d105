"""Draws the timeline of a report of `bench` as SVG."""

import html
import math

WIDTH, HEIGHT = 960, 380
LEFT, RIGHT, TOP, BOTTOM = 70, 950, 60, 335
MIN_MILLIS, MAX_MILLIS = 1, 10_000
COLORS = {"max_ms": "#b0b0b0", "p99_ms": "#c0392b", "p50_ms": "#2166ac"}


def draw_text(x, y, text, anchor="start", color="black"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{html.escape(text)}</text>'


def draw_line(points, color):
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="1.3"/>'


def draw_latency(report):
    """Returns the latency of each second on a logarithmic axis, with the phases marked."""
    duration_seconds = report["timeline"][-1]["second"] + 1

    def compute_x(second):
        return LEFT + (RIGHT - LEFT) * second / duration_seconds

    def compute_y(millis):
        clamped_millis = min(max(float(millis), MIN_MILLIS), MAX_MILLIS)
        return BOTTOM - (BOTTOM - TOP) * math.log(clamped_millis / MIN_MILLIS, MAX_MILLIS / MIN_MILLIS)

    elements = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for millis in (1, 10, 100, 1000, 10_000):
        y = compute_y(millis)
        elements.append(draw_line([(LEFT, y), (RIGHT, y)], "#e4e4e4"))
        elements.append(draw_text(LEFT - 6, y + 4, f"{millis:,} ms", "end"))
    for second in range(0, duration_seconds, 30):
        elements.append(draw_text(compute_x(second), BOTTOM + 16, f"{second} s", "middle"))
    for index, phase in enumerate(report["phases"]):
        x, y = compute_x(phase["start_seconds"]), TOP - 40 + 15 * (index % 3)
        elements.append(draw_line([(x, y - 10), (x, BOTTOM)], "#707070"))
        elements.append(draw_text(x + 3, y, phase["name"]))
    for index, (field, color) in enumerate(COLORS.items()):
        points = [(compute_x(row["second"] + 0.5), compute_y(row[field])) for row in report["timeline"]]
        elements.append(draw_line(points, color))
        elements.append(draw_text(LEFT + 150 * index, HEIGHT - 8, f"{field[:-3]} of each second", color=color))
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">\n' + "\n".join(elements) + "\n</svg>\n"
    )
