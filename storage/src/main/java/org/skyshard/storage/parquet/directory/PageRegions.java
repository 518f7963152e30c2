package org.skyshard.storage.parquet.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.storage.parquet.encoding.PageEntry;

/** Finds the regions that may contain positions of a page, from the page's ranges of ra and dec. For one thread. */
public final class PageRegions {
    /** A region with its cached bounds. */
    public record Candidate(SkyRegion region, CoordinateRange bounds) {
        public boolean mayContain(double ra, double dec) {
            return region.hasTightBounds() ? bounds.mayContain(ra, dec) : region.mayIntersect(ra, dec, 0);
        }
    }

    /** Neighboring pages are close together on the sky, so one test of this many excludes most regions for all of them. */
    private static final int GROUP_PAGE_COUNT = 64;

    private static final Candidate ALL_SKY = new Candidate(CoordinateRange.ALL_SKY, CoordinateRange.ALL_SKY);

    private final List<CoordinateRange> pageRanges;
    private final List<Candidate> candidates;
    private List<Candidate> groupCandidates = List.of();
    private int currentGroup = -1;

    /** {@code pageRanges} is the result of {@link #readRanges}. */
    public PageRegions(List<CoordinateRange> pageRanges, List<SkyRegion> regions) {
        this.pageRanges = pageRanges;
        candidates = regions.stream()
                .map(region -> new Candidate(region, region.getBounds()))
                .toList();
    }

    public static List<CoordinateRange> readRanges(PageDirectory pages, int raColumn, int decColumn) {
        return IntStream.range(0, pages.getPageCount())
                .mapToObj(page -> {
                    PageEntry ra = pages.getPage(raColumn, page);
                    PageEntry dec = pages.getPage(decColumn, page);
                    return new CoordinateRange(ra.minimum(), ra.maximum(), dec.minimum(), dec.maximum());
                })
                .toList();
    }

    /** Returns regions that contain every position of the page that the given regions contain. Ascending calls are fastest. */
    public List<Candidate> findCandidates(int page) {
        int group = page / GROUP_PAGE_COUNT;
        if (group != currentGroup) {
            currentGroup = group;
            groupCandidates = pageRanges.size() <= GROUP_PAGE_COUNT
                    ? candidates
                    : selectCandidates(
                            candidates,
                            group * GROUP_PAGE_COUNT,
                            Math.min(pageRanges.size(), (group + 1) * GROUP_PAGE_COUNT));
        }
        return selectCandidates(groupCandidates, page, page + 1);
    }

    private List<Candidate> selectCandidates(List<Candidate> available, int firstPage, int endPage) {
        CoordinateRange range = getRange(firstPage, endPage);
        List<Candidate> selected = new ArrayList<>();
        for (Candidate candidate : available) {
            if (!candidate.bounds.mayOverlap(
                    range.minimumRa(), range.maximumRa(), range.minimumDec(), range.maximumDec())) {
                continue;
            }
            SkyRegion.Relation relation = SkyRegion.Relation.UNDECIDED;
            if (!candidate.region.hasTightBounds()) {
                Cone cone = range.getBoundingCone();
                relation = candidate.region.relateCircle(cone.ra(), cone.dec(), cone.radius());
            }
            if (relation == SkyRegion.Relation.CONTAINED) {
                return List.of(ALL_SKY);
            } else if (relation == SkyRegion.Relation.UNDECIDED) {
                selected.add(candidate);
            }
        }
        return selected;
    }

    private CoordinateRange getRange(int firstPage, int endPage) {
        double minimumRa = Double.POSITIVE_INFINITY;
        double maximumRa = Double.NEGATIVE_INFINITY;
        double minimumDec = Double.POSITIVE_INFINITY;
        double maximumDec = Double.NEGATIVE_INFINITY;
        for (int page = firstPage; page < endPage; page++) {
            CoordinateRange range = pageRanges.get(page);
            minimumRa = Math.min(minimumRa, range.minimumRa());
            maximumRa = Math.max(maximumRa, range.maximumRa());
            minimumDec = Math.min(minimumDec, range.minimumDec());
            maximumDec = Math.max(maximumDec, range.maximumDec());
        }
        return new CoordinateRange(minimumRa, maximumRa, minimumDec, maximumDec);
    }
}
